import { createElement, createFieldList, createNote, createTable, setChildren } from "./elements.js";
import { convertToMilliseconds, formatCount, formatDuration } from "./format.js";
import { renderNodes } from "./nodes.js";

/** @import { ClusterStatus, HotAccount, LockInfo, Overview, RangeInfo, RangeLeader, TransferResult } from "./api.js" */

// The thresholds of deploy/prometheus/alerts.yml.
const MAX_SEALING_LAG_MS = 30_000;
const MAX_BACKUP_LAG_MS = 30_000;
const MAX_LOCK_AGE_MS = 10_000;

/** @type {Record<string, string>} */
const OUTCOME_CLASSES = { COMMITTED: "healthy", REFUSED: "critical", CANCELLED: "critical" };

/**
 * @param {ClusterStatus} status
 * @param {number} failedRate Transfers per second without a final outcome since the previous poll, or NaN.
 */
function createHealthBadge(status, failedRate) {
  if (status.unavailable_range_count > 0) return createElement("span", "badge critical", "Ranges unavailable");
  if (status.stopped_replicas?.length) return createElement("span", "badge critical", "Replicas stopped");
  if (status.clock?.is_set === false) return createElement("span", "badge critical", "Clock not set");
  if (status.gateway_problem) return createElement("span", "badge critical", "Gateway not ready");
  if (failedRate > 0) return createElement("span", "badge critical", "Transfers failing");
  const isDegraded = status.is_partial || status.under_replicated_range_count > 0 || status.live_node_count < status.node_count ||
    status.sealing_lag_ms > MAX_SEALING_LAG_MS || status.backup_lag_ms > MAX_BACKUP_LAG_MS || status.oldest_lock_age_ms > MAX_LOCK_AGE_MS;
  return isDegraded ? createElement("span", "badge warning", "Degraded") : createElement("span", "badge healthy", "Healthy");
}

/**
 * @param {string} title
 * @param {string} value
 * @param {string} detail
 * @param {string} className Of the value.
 */
function createTile(title, value, detail, className) {
  return createElement("div", "panel", createElement("h2", "", title), createElement("strong", className, value), createNote(detail));
}

/**
 * @param {string} title
 * @param {RangeLeader} range
 */
function createLeaderTile(title, range) {
  const detail = range.range_id === "0" ? "range unknown" : `${range.leader ? "leads" : "for"} range ${range.range_id}`;
  return createTile(title, range.leader || "No leader", detail, range.leader ? "" : "critical");
}

/** @param {ClusterStatus} status */
function createTiles(status) {
  /** @type {typeof createTile} */
  const createCountTile = (title, ...rest) => (status.is_partial ? createTile(title, "Unknown", "needs placement", "warning") : createTile(title, ...rest));
  const downCount = status.node_count - status.live_node_count;
  const rangeCount = formatCount(status.range_count);
  const rangeTile =
    status.unavailable_range_count ? createCountTile("Unavailable ranges", formatCount(status.unavailable_range_count), `of ${rangeCount}`, "critical")
    : status.under_replicated_range_count ? createCountTile("Under-replicated", formatCount(status.under_replicated_range_count), `of ${rangeCount} ranges`, "warning")
    : createCountTile("Ranges", rangeCount, `${formatCount(status.moving_range_count)} moving`, "");
  return [
    ...(status.gateway_problem ? [createTile("Gateway", "Not ready", status.gateway_problem, "critical")] : []),
    createCountTile("Live nodes", `${formatCount(status.live_node_count)} / ${formatCount(status.node_count)}`, `${formatCount(downCount)} down`, downCount ? "warning" : ""),
    rangeTile,
    createLeaderTile("Oracle", status.oracle),
    createLeaderTile("Placement", status.placement),
    createLeaderTile("Evidence tail", status.evidence_tail),
    status.sealed_timestamp === "0" ? createTile("Sealing lag", "Unknown", "no checkpoint seen", "warning")
    : createTile("Sealing lag", formatDuration(status.sealing_lag_ms), `${formatCount(status.sealed_record_count)} records`, status.sealing_lag_ms > MAX_SEALING_LAG_MS ? "warning" : ""),
    createCountTile("Locks", formatCount(status.lock_count), status.lock_count ? `oldest ${formatDuration(status.oldest_lock_age_ms)}` : "none held",
      status.oldest_lock_age_ms > MAX_LOCK_AGE_MS ? "warning" : ""),
  ];
}

/**
 * @param {RangeInfo[]} ranges
 * @param {number} totalCount
 */
function createRangeList(ranges, totalCount) {
  if (totalCount === 0 && ranges.length === 0) return [createNote("None.")];
  const rows = ranges.map((range) => [
    range.range_id, range.table,
    createElement("div", "", ...range.replicas.map((name) =>
      range.unhealthy_replicas.includes(name) ? createElement("span", "critical", `${name} ✕`) : createElement("span", "", name))),
  ]);
  const note = createNote(`${ranges.length} of ${formatCount(Math.max(totalCount, ranges.length))} listed. ✕ marks a replica that is down or waits for a snapshot.`);
  return [note, createTable(["Range", "Table", "Replicas"], 3, rows)];
}

/** @param {HotAccount[]} accounts */
function createHotAccountList(accounts) {
  if (accounts.length === 0) return createNote("No account stands out in its range.");
  return createTable(["Account", "Range", "Operations/s"], 1,
    accounts.map((account) => [createElement("code", "", account.account_id), account.range_id, formatCount(account.operations_per_second)]));
}

/** @param {LockInfo | null} lock */
function createLockDescription(lock) {
  if (!lock) return createNote("No lock is held.");
  const { range_id: rangeID, leader } = lock.primary_range;
  return createFieldList({
    "Age": createElement("b", lock.age_ms > MAX_LOCK_AGE_MS ? "warning" : "", formatDuration(lock.age_ms)),
    "Locked row": lock.account_id ? createElement("span", "", "account ", createElement("code", "", lock.account_id)) : lock.table,
    "Node": lock.node,
    "Start timestamp": createElement("code", "", lock.start_timestamp),
    "Primary": createElement("code", "", lock.primary),
    "Primary's range": createElement("span", leader ? "" : "critical", `${rangeID === "0" ? "unknown" : rangeID}, ${leader ? `led by ${leader}` : "no leader"}`),
  });
}

/**
 * Renders all panels but the charts and the lookup.
 * @param {Overview} overview
 * @param {string} nodeFilter
 * @param {number} failedRate
 */
export function renderPanels(overview, nodeFilter, failedRate) {
  const { status } = overview;
  setChildren("health", createHealthBadge(status, failedRate));
  setChildren("tiles", ...createTiles(status));
  if (status.is_partial) {
    setChildren("racks");
    for (const id of ["nodes", "hot-accounts", "oldest-lock", "unavailable-ranges", "under-replicated-ranges"]) {
      setChildren(id, createNote("Unknown: placement did not answer."));
    }
    return;
  }
  renderNodes(overview.nodes, nodeFilter);
  setChildren("hot-accounts", createHotAccountList(overview.hot_accounts));
  setChildren("oldest-lock", createLockDescription(overview.oldest_lock));
  setChildren("unavailable-ranges", ...createRangeList(overview.unavailable_ranges, status.unavailable_range_count));
  // The status counts an unavailable range as under-replicated too.
  setChildren("under-replicated-ranges",
    ...createRangeList(overview.under_replicated_ranges, Math.max(0, status.under_replicated_range_count - status.unavailable_range_count)));
}

/** @param {TransferResult} result */
export function createResultDescription(result) {
  return createFieldList({
    "Request key": createElement("code", "", result.request_key),
    "Outcome": createElement("b", OUTCOME_CLASSES[result.outcome] ?? "warning", result.outcome),
    ...(result.outcome === "COMMITTED" && {
      "Transfer ID": createElement("code", "", result.transfer_id),
      "Committed at": new Date(convertToMilliseconds(result.commit_timestamp)).toISOString(),
    }),
    ...(result.outcome === "REFUSED" && { Reason: result.reason }),
    ...(result.message && { Message: result.message }),
  });
}
