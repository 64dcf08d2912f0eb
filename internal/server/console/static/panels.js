import { createGatewayLink } from "./diagnosis.js";
import { createElement, createFieldList, createNote, createTable, setChildren } from "./elements.js";
import { formatCount, formatDuration, formatEstimate } from "./format.js";
import { renderNodes } from "./nodes.js";

/** @import { ClusterStatus, HotAccount, LockInfo, Overview, RangeInfo, RangeLeader, RangeLoad } from "./api.js" */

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
  return createTile(title, range.leader || "No answer", detail, range.leader ? "" : "critical");
}

/** @param {ClusterStatus} status */
function createRackTile(status) {
  const className = status.leading_rack === status.preferred_racks[0] ? "" : "warning";
  return createTile("Leading rack", status.leading_rack || (status.is_partial ? "Unknown" : "None"), `preferred: ${status.preferred_racks.join(", ")}`, className);
}

/** @param {ClusterStatus} status */
export function renderTiles(status) {
  /** @type {(kind: string) => string} */
  const getClassName = (kind) => (status.diagnosis.problems.some((problem) => problem.kind === kind) ? "warning" : "");
  const downCount = status.node_count - status.live_node_count;
  const degradedCount = status.degraded_nodes.length;
  const nodeDetail = `${formatCount(downCount)} down${degradedCount ? `, ${formatCount(degradedCount)} degraded` : ""}`;
  const [rangeCount, lowerBoundSign] = [formatCount(status.range_count), status.is_partial ? "≥ " : ""];
  const isTotalKnown = status.range_count >= Math.max(status.unavailable_range_count, status.under_replicated_range_count);
  const rangeTile =
    status.unavailable_range_count ? createTile("Unavailable ranges", lowerBoundSign + formatCount(status.unavailable_range_count), isTotalKnown ? `of ${rangeCount}` : "of an unknown number", "critical")
    : status.under_replicated_range_count ? createTile("Under-replicated", lowerBoundSign + formatCount(status.under_replicated_range_count), isTotalKnown ? `of ${rangeCount} ranges` : "of an unknown number", "warning")
    : createTile("Ranges", rangeCount, `${formatCount(status.moving_range_count)} moving`, "");
  setChildren("tiles",
    createTile("Live nodes", `${formatCount(status.live_node_count)} / ${formatCount(status.node_count)}`, nodeDetail, downCount || degradedCount ? "warning" : ""),
    rangeTile,
    ...(status.preferred_racks.length ? [createRackTile(status)] : []),
    createLeaderTile("Oracle", status.oracle),
    createLeaderTile("Placement", status.placement),
    createLeaderTile("Evidence tail", status.evidence_tail),
    status.sealed_timestamp === "0" ? createTile("Sealing lag", "Unknown", "no checkpoint seen", "warning")
    : createTile("Sealing lag", formatDuration(status.sealing_lag_ms), `${formatCount(status.sealed_record_count)} records`, getClassName("sealing_behind")),
    status.is_partial ? createTile("Locks", "Unknown", "needs placement", "warning")
    : createTile("Locks", formatCount(status.lock_count), status.lock_count ? `oldest ${formatDuration(status.oldest_lock_age_ms)}` : "none held", getClassName("lock_stuck")));
}

/** @param {Overview} overview */
function createGatewayList(overview) {
  const hasRacks = overview.gateways.some((gateway) => gateway.rack);
  const rows = overview.gateways.map((gateway) => {
    const isOwn = gateway.name === overview.gateway;
    const names = [isOwn ? `${gateway.name} (this page)` : createGatewayLink(gateway), ...(hasRacks ? [gateway.rack || "–"] : [])];
    if (overview.status.is_partial && !isOwn) return [...names, createElement("span", "warning", "unknown: placement does not answer"), "–", "–"];
    if (!gateway.is_live) return [...names, createElement("span", "critical", "down"), "–", "–"];
    const state = gateway.problem ? createElement("span", "warning", `not ready: ${gateway.problem}`) : "ready";
    return [...names, state, formatCount(gateway.committed_rate), formatCount(gateway.retry_rate)];
  });
  const textHeadings = ["Gateway", ...(hasRacks ? ["Rack"] : []), "State"];
  return createTable([...textHeadings, "Committed/s", "Told to retry/s"], textHeadings.length, rows);
}

/**
 * @param {RangeInfo[]} ranges
 * @param {number} totalCount
 * @param {boolean} isPartial
 */
function createRangeList(ranges, totalCount, isPartial) {
  if (totalCount === 0 && ranges.length === 0) return [createNote(isPartial ? "None that this gateway has used." : "None.")];
  const rows = ranges.map((range) => [
    range.range_id, range.table,
    createElement("div", "", ...range.replicas.map((name) =>
      range.unhealthy_replicas.includes(name) ? createElement("span", "critical", `${name} ✕`) : createElement("span", "", name))),
  ]);
  const note = createNote(`Showing ${ranges.length} of ${isPartial ? "at least " : ""}${formatCount(Math.max(totalCount, ranges.length))}. ✕ marks a replica that is down or waits for a snapshot.`);
  return [note, createTable(["Range", "Table", "Replicas"], 3, rows)];
}

/** @param {RangeLoad[]} ranges */
function createRangeRanking(ranges) {
  if (ranges.length === 0) return createNote("Placement lists no range with load.");
  return createTable(["Range", "Table", "Leader", "Operations/s"], 3,
    ranges.map((range) => [range.range_id, range.table, range.leader, formatCount(range.operations_per_second)]));
}

/** @param {HotAccount[]} accounts */
function createHotAccountList(accounts) {
  if (accounts.length === 0) return createNote("No account stands out in its range.");
  return createTable(["Account", "Range", "Operations/s"], 1,
    accounts.map((account) => [createElement("code", "", account.account_id), account.range_id, formatEstimate(account.operations_per_second)]));
}

/** @param {LockInfo | null} lock */
function createLockDescription(lock) {
  if (!lock) return createNote("No lock is held.");
  const { range_id: rangeID, leader } = lock.primary_range;
  return createFieldList({
    "Age": createElement("b", "", formatDuration(lock.age_ms)),
    "Locked row": lock.account_id ? createElement("span", "", "account ", createElement("code", "", lock.account_id)) : lock.table,
    "Node": lock.node,
    "Start timestamp": createElement("code", "", lock.start_timestamp),
    "Primary": createElement("code", "", lock.primary),
    "Primary's range": createElement("span", leader ? "" : "critical", `${rangeID === "0" ? "unknown" : rangeID}, ${leader ? `led by ${leader}` : "no leader"}`),
  });
}

/**
 * Renders the panels of nodes, gateways, accounts, locks and ranges.
 * @param {Overview} overview
 * @param {string} nodeFilter
 * @param {boolean} showsAllNodes
 */
export function renderPanels(overview, nodeFilter, showsAllNodes) {
  const { status } = overview;
  const createUnknownNote = () => createNote("Unknown: placement does not answer.");
  renderNodes(overview.nodes, status, nodeFilter, showsAllNodes);
  setChildren("gateways", createGatewayList(overview));
  setChildren("busiest-ranges", status.is_partial ? createUnknownNote() : createRangeRanking(overview.busiest_ranges));
  setChildren("hot-accounts", status.is_partial ? createUnknownNote() : createHotAccountList(overview.hot_accounts));
  setChildren("oldest-lock", status.is_partial ? createUnknownNote() : createLockDescription(overview.oldest_lock));
  setChildren("unavailable-ranges", ...createRangeList(overview.unavailable_ranges, status.unavailable_range_count, status.is_partial));
  // The status counts an unavailable range as under-replicated too.
  const underReplicatedCount = Math.max(0, status.under_replicated_range_count - status.unavailable_range_count);
  setChildren("under-replicated-ranges", ...createRangeList(overview.under_replicated_ranges, underReplicatedCount, status.is_partial));
}
