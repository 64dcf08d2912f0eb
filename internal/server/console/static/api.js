// The calls of api/kalden/v1 that the console uses. 64-bit integers are decimal strings.

/**
 * @typedef {{kind: string, severity: "NOTICE" | "WARNING" | "CRITICAL", description: string, action: string}} Problem
 * @typedef {{money_state: "MOVING" | "PARTLY_MOVING" | "STOPPED" | "UNKNOWN", summary: string, problems: Problem[]}} Diagnosis
 * @typedef {{name: string, rack: string, url: string, is_live: boolean, problem: string, committed_rate: number, retry_rate: number}} GatewayInfo
 * @typedef {{range_id: string, leader: string}} RangeLeader
 * @typedef {{
 *   oracle: RangeLeader, placement: RangeLeader, evidence_tail: RangeLeader, node_count: number, live_node_count: number,
 *   range_count: number, unavailable_range_count: number, under_replicated_range_count: number, moving_range_count: number,
 *   lock_count: number, oldest_lock_age_ms: number, is_partial: boolean,
 *   degraded_nodes: {node: string, cause: string}[], preferred_racks: string[], leading_rack: string,
 *   sealed_record_count: string, sealed_timestamp: string, sealing_lag_ms: number, diagnosis: Diagnosis,
 * }} ClusterStatus
 * @typedef {{
 *   name: string, rack: string, address: string, state: string, is_live: boolean, replica_count: number, leader_count: number,
 *   operations_per_second: number, available_bytes: string, total_bytes: string,
 * }} NodeInfo
 * @typedef {{range_id: string, table: string, replicas: string[], unhealthy_replicas: string[]}} RangeInfo
 * @typedef {{range_id: string, table: string, leader: string, operations_per_second: number}} RangeLoad
 * @typedef {{account_id: string, range_id: string, operations_per_second: number}} HotAccount
 * @typedef {{
 *   node: string, age_ms: number, table: string, account_id: string, start_timestamp: string, primary: string, primary_range: RangeLeader,
 * }} LockInfo
 * @typedef {{upper_bound_ms: number, cumulative_count: string}} LatencyBucket
 * @typedef {{outcome: string, transfer_count: string, latency_buckets: LatencyBucket[]}} OutcomeStatistics
 * @typedef {{
 *   gateway: string, gateway_time: string, transfer_statistics: OutcomeStatistics[], status: ClusterStatus, nodes: NodeInfo[],
 *   unavailable_ranges: RangeInfo[], under_replicated_ranges: RangeInfo[], hot_accounts: HotAccount[], oldest_lock: LockInfo | null,
 *   gateways: GatewayInfo[], identities: string[], busiest_ranges: RangeLoad[],
 * }} Overview
 * @typedef {{identity: string, request_key: string, outcome: string, reason: string, transfer_id: string, commit_timestamp: string, message: string}} TransferResult
 * @typedef {{debit_account_id: string, credit_account_id: string, amount: string, currency: string}} Posting
 * @typedef {{
 *   transfer_id: string, postings: Posting[], reference: string, value_date: string, commit_timestamp: string, identity: string,
 *   reverses: string, reversed_by: string, reversed_amounts: string[], previous_reversal_id: string, hold_id: string, force: boolean, external_id: string,
 *   original_time: string,
 * }} Transfer
 * @typedef {Posting & {
 *   hold_id: string, state: "PENDING" | "CAPTURED" | "VOIDED" | "EXPIRED", reference: string, captured_amount: string, expire_time: string,
 *   external_id: string,
 * }} Hold
 * @typedef {{
 *   id: string, currency: string, allow_negative: boolean, overdraft_limit: string, blocked_amount: string, balance: string, timestamp: string,
 *   status: "OPEN" | "DEBITS_FROZEN" | "FROZEN" | "CLOSED", held: string, available: string,
 * }} Account
 * @typedef {{sequence_number: string, transfer_id: string, commit_timestamp: string, amount: string, balance: string, reverses: string, hold_id: string}} Entry
 * @typedef {{page_size: string, page_token: string, allow_stale: string}} PageOptions
 * @typedef {{next_page_token: string, timestamp: string}} Page
 * @typedef {{class: string, currency: string, balance: string, debits: string, credits: string}} TrialBalanceRow
 */

/** The gateway enforces these timeouts, that of /healthz by itself. The page waits RESPONSE_MARGIN_MS longer for its error. */
const CALL_TIMEOUT_MS = 5000;
const HEALTH_TIMEOUT_MS = 1000;
const RESPONSE_MARGIN_MS = 1000;
/** On an idle ledger, a search waits for the index for up to 2 s times timeout_scale. */
const SEARCH_TIMEOUT_MS = 10_000;

/** The gateway has answered with an error. */
export class CallError extends Error {
  /**
   * @param {Response} response
   * @param {string} detail The message in its body.
   */
  constructor(response, detail = "") {
    super(`${response.url} answered with HTTP status ${response.status}`);
    this.httpStatus = response.status;
    this.detail = detail;
  }
}

let callController = new AbortController();

/** Aborts all calls in progress, also those that the browser has not yet sent. */
export function abortCalls() {
  callController.abort();
  callController = new AbortController();
}

/** @param {number} timeoutMs */
function createCallSignal(timeoutMs) {
  return AbortSignal.any([callController.signal, AbortSignal.timeout(timeoutMs + RESPONSE_MARGIN_MS)]);
}

/**
 * @param {string} token Empty for a client certificate.
 * @param {string} path
 */
async function fetchJSON(token, path, timeoutMs = CALL_TIMEOUT_MS) {
  const response = await fetch(`../v1/${path}`, {
    headers: { "Grpc-Timeout": `${timeoutMs}m`, ...(token && { Authorization: `Bearer ${token}` }) },
    signal: createCallSignal(timeoutMs),
  });
  if (response.ok) return response.json();
  // The body of a proxy's error need not be JSON.
  throw new CallError(response, await response.json().then((body) => body.message).catch(() => ""));
}

/** Fails unless the gateway's event loop responds. */
export async function checkGateway() {
  const response = await fetch("../healthz", { cache: "no-store", signal: createCallSignal(HEALTH_TIMEOUT_MS) });
  await response.text();
  if (!response.ok) throw new CallError(response);
}

/**
 * @param {string} token
 * @returns {Promise<ClusterStatus>}
 */
export function getStatus(token) {
  return fetchJSON(token, "status");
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

/**
 * @param {string} token
 * @param {string} transferID
 * @returns {Promise<Transfer>}
 */
export function getTransfer(token, transferID) {
  return fetchJSON(token, `transfers/${encodeURIComponent(transferID)}`);
}

/**
 * @param {string} token
 * @param {string} recordID
 * @returns {Promise<{caller: string, commit_timestamp: string}>}
 */
export function getEvidence(token, recordID) {
  return fetchJSON(token, `transfers/${encodeURIComponent(recordID)}/evidence`);
}

/**
 * @param {string} token
 * @param {string} holdID
 * @returns {Promise<Hold>}
 */
export function getHold(token, holdID) {
  return fetchJSON(token, `holds/${encodeURIComponent(holdID)}`);
}

/**
 * @param {string} token
 * @param {string} id
 * @returns {Promise<Account>}
 */
export function getAccount(token, id) {
  return fetchJSON(token, `accounts/${encodeURIComponent(id)}`);
}

/**
 * @param {string} token
 * @param {string} id
 * @param {string} maxTimestamp
 * @param {number} entryCount
 * @returns {Promise<{entries: Entry[]}>}
 */
export function listNewestEntries(token, id, maxTimestamp, entryCount) {
  const query = new URLSearchParams({ descending: "true", max_timestamp: maxTimestamp, page_size: String(entryCount) });
  return fetchJSON(token, `accounts/${encodeURIComponent(id)}/entries?${query}`);
}

/**
 * @param {string} token
 * @param {{owner_id: string} | {status: string}} filter
 * @param {PageOptions} options
 * @returns {Promise<Page & {accounts: Account[]}>}
 */
export function listAccounts(token, filter, options) {
  return fetchJSON(token, `accounts?${new URLSearchParams({ ...filter, ...options })}`, SEARCH_TIMEOUT_MS);
}

/**
 * @param {string} token
 * @param {string} externalID
 * @param {PageOptions} options
 * @returns {Promise<Page & {transfers: Transfer[]}>}
 */
export function listTransfers(token, externalID, options) {
  return fetchJSON(token, `transfers?${new URLSearchParams({ external_id: externalID, ...options })}`, SEARCH_TIMEOUT_MS);
}

/**
 * @param {string} token
 * @param {string} accountID
 * @param {PageOptions} options
 * @returns {Promise<Page & {holds: Hold[], held: string}>}
 */
export function listHolds(token, accountID, options) {
  return fetchJSON(token, `accounts/${encodeURIComponent(accountID)}/holds?${new URLSearchParams(options)}`, SEARCH_TIMEOUT_MS);
}

/**
 * @param {string} token
 * @param {string} timestamp "0" selects the present.
 * @param {boolean} allowsStale
 * @returns {Promise<{rows: TrialBalanceRow[], timestamp: string, imported_history?: string}>}
 */
export function getTrialBalance(token, timestamp, allowsStale) {
  return fetchJSON(token, `trial-balance?${new URLSearchParams({ timestamp, allow_stale: String(allowsStale) })}`, SEARCH_TIMEOUT_MS);
}
