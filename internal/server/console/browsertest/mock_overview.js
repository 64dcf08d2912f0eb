/** @import { NodeInfo, Overview } from "../static/api.js" */

export const MARKUP = '<img src=x onerror="document.title=1">';

const START_TIME = 1_800_000_000_000_000_000n;
const UPPER_BOUNDS_MS = [1, 2, 5, 10, 25, 50];
/** Per 2 s, of 200,000 committed transfers: p50 is 7.5 ms and p99 is 25 ms. */
const CUMULATIVE_COUNTS = [0, 0, 40_000, 160_000, 198_000, 200_000];

/**
 * @param {number} number
 * @returns {NodeInfo}
 */
function createNode(number) {
  const isLive = number % 97 !== 0;
  return {
    name: `node-${number}`, rack: "cab"[number % 3], address: `10.0.${number >> 8}.${number & 255}:7400`,
    state: number % 211 === 0 ? "draining" : "active", is_live: isLive, replica_count: 300 + (number % 17), leader_count: 100 + (number % 7),
    operations_per_second: isLive ? Math.round(9000 * (((number * number * 7919) % 1009) / 1009) ** 3) : 0,
    available_bytes: String((900 + (number % 400)) * 2 ** 30), total_bytes: String(2000 * 2 ** 30),
  };
}

/**
 * Returns the overview of a damaged cluster of 1,000 nodes, with MARKUP in several text fields.
 * @param {number} step Of 2 s.
 * @returns {Overview}
 */
export function createOverview(step) {
  const time = START_TIME + BigInt(step) * 2_000_000_000n;
  /** @type {(outcome: string, factor: number) => Overview["transfer_statistics"][number]} */
  const createStatistics = (outcome, factor) => ({
    outcome, transfer_count: String(200_000 * factor * step),
    latency_buckets: UPPER_BOUNDS_MS.map((bound, index) => ({ upper_bound_ms: bound, cumulative_count: String(CUMULATIVE_COUNTS[index] * factor * step) })),
  });
  /** @type {(count: number, unhealthyNames: string[]) => Overview["unavailable_ranges"]} */
  const createRanges = (count, unhealthyNames) => Array.from({ length: count }, (_, index) => ({
    range_id: String(1000 * count + index), table: index % 2 ? "account" : "request",
    replicas: ["node-97", "node-194", "node-3"], unhealthy_replicas: unhealthyNames,
  }));
  const nodes = Array.from({ length: 1000 }, (_, index) => createNode(index + 1));
  nodes[96].address = MARKUP;
  return {
    gateway: "gateway-7", gateway_time: String(time),
    transfer_statistics: [createStatistics("COMMITTED", 1), createStatistics("NOT_ATTEMPTED", 0.02), createStatistics("UNKNOWN", 0.01)],
    status: {
      preferred_racks: ["a", "b", "c"], leading_rack: "a",
      oracle: { range_id: "2", leader: "node-14" }, placement: { range_id: "1", leader: "node-3" }, evidence_tail: { range_id: "99012", leader: "node-640" },
      node_count: 1000, live_node_count: 990, range_count: 100_000, unavailable_range_count: 12, under_replicated_range_count: 3012, moving_range_count: 40,
      lock_count: 8211, oldest_lock_age_ms: 41_500, is_partial: false, degraded_nodes: [{ node: "node-500", cause: "slow_disk" }],
      diagnosis: {
        money_state: "PARTLY_MOVING", summary: "Only some money can move.",
        problems: [{ kind: "ranges_unavailable", severity: "CRITICAL", description: MARKUP, action: `Run \`${MARKUP}\`.` }],
      },
      sealed_record_count: String(7_000_000_000 + 600_000 * step), sealed_timestamp: String(time - 41_600_000_000n), sealing_lag_ms: 41_600,
    },
    gateways: [
      { name: "gateway-7", rack: "a", url: "", is_live: true, problem: "", committed_rate: 100_000, retry_rate: 3000 },
      { name: "gateway-8", rack: "", url: "javascript:document.title=1", is_live: true, problem: MARKUP, committed_rate: 0, retry_rate: 0 },
    ],
    identities: [MARKUP],
    busiest_ranges: [{ range_id: "99012", table: "evidence", leader: MARKUP, operations_per_second: 600_000 }],
    nodes, unavailable_ranges: createRanges(12, ["node-97", "node-194"]), under_replicated_ranges: createRanges(20, ["node-97"]),
    hot_accounts: ["merchant", MARKUP, "x".repeat(64)].map((id, index) => ({ account_id: id, range_id: String(70 + index), operations_per_second: 72_000 >> index })),
    oldest_lock: {
      node: "node-5", age_ms: 41_500, table: "account", account_id: MARKUP, start_timestamp: String(START_TIME),
      primary: "9f86d081884c7d659a2feaa0c55ad015", primary_range: { range_id: "12000", leader: "" },
    },
  };
}
