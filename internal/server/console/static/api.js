// The calls of api/kalden/v1/admin.proto that the console uses. 64-bit integers are decimal strings.

/**
 * @typedef {{range_id: string, leader: string}} RangeLeader
 * @typedef {{
 *   oracle: RangeLeader, placement: RangeLeader, evidence_tail: RangeLeader, node_count: number, live_node_count: number,
 *   range_count: number, unavailable_range_count: number, under_replicated_range_count: number, moving_range_count: number,
 *   lock_count: number, oldest_lock_age_ms: number, is_partial: boolean,
 *   sealed_record_count: string, sealed_timestamp: string, sealing_lag_ms: number, backup_lag_ms: number, gateway_problem: string,
 *   clock?: {is_set: boolean} | null, stopped_replicas?: {node: string}[],
 * }} ClusterStatus
 * @typedef {{
 *   name: string, rack: string, address: string, state: string, is_live: boolean, replica_count: number, leader_count: number,
 *   operations_per_second: number, available_bytes: string, total_bytes: string,
 * }} NodeInfo
 * @typedef {{range_id: string, table: string, replicas: string[], unhealthy_replicas: string[]}} RangeInfo
 * @typedef {{account_id: string, range_id: string, operations_per_second: number}} HotAccount
 * @typedef {{
 *   node: string, age_ms: number, table: string, account_id: string, start_timestamp: string, primary: string, primary_range: RangeLeader,
 * }} LockInfo
 * @typedef {{upper_bound_ms: number, cumulative_count: string}} LatencyBucket
 * @typedef {{outcome: string, transfer_count: string, latency_buckets: LatencyBucket[]}} OutcomeStatistics
 * @typedef {{
 *   gateway: string, gateway_time: string, transfer_statistics: OutcomeStatistics[], status: ClusterStatus, nodes: NodeInfo[],
 *   unavailable_ranges: RangeInfo[], under_replicated_ranges: RangeInfo[], hot_accounts: HotAccount[], oldest_lock: LockInfo | null,
 * }} Overview
 * @typedef {{request_key: string, outcome: string, transfer_id: string, commit_timestamp: string, reason: string, message: string}} TransferResult
 */

/** The gateway ends a call after 5 s. */
const TIMEOUT_MS = 8000;

/** The gateway rejected the credential or its roles. */
export class CredentialError extends Error {}

/**
 * @param {string} token Empty for a client certificate.
 * @param {string} path
 */
async function fetchJSON(token, path) {
  const response = await fetch(`../v1/${path}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (response.ok) return response.json();
  const { message } = await response.json().catch(() => ({ message: `HTTP status ${response.status}` }));
  throw response.status === 401 || response.status === 403 ? new CredentialError(message) : new Error(message);
}

/**
 * @param {string} token
 * @returns {Promise<Overview>}
 */
export function getOverview(token) {
  return fetchJSON(token, "overview");
}

/**
 * @param {string} token
 * @param {string} identity
 * @param {string} requestKey
 * @returns {Promise<TransferResult>}
 */
export function lookUpRequest(token, identity, requestKey) {
  return fetchJSON(token, `requests:look-up?${new URLSearchParams({ identity, request_key: requestKey })}`);
}
