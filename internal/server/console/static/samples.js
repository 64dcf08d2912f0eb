// Rates and quantiles from the counters of two consecutive overviews.

import { convertToMilliseconds } from "./format.js";

/** @import { Overview, OutcomeStatistics } from "./api.js" */

/**
 * A value is NaN if it is unknown. A bucket is the interval in which its quantile lies, or empty.
 * @typedef {{time: number, sealedRate: number, committedRate: number, retryRate: number, p50: number, p99: number}} SampleValues
 * @typedef {SampleValues & {p50Bucket: string, p99Bucket: string}} Sample
 */

/** The client repeats a transfer after these outcomes, so they are not failures. */
const RETRY_OUTCOMES = ["NOT_ATTEMPTED", "UNKNOWN"];

/**
 * @param {Overview} overview
 * @param {string} outcome
 */
function findStatistics(overview, outcome) {
  return /** @type {OutcomeStatistics} */ (overview.transfer_statistics.find((statistics) => statistics.outcome === outcome));
}

/**
 * Interpolates within a bucket, as Prometheus does. Beyond the last bucket it returns that one's bound.
 * @param {number} quantile
 * @param {OutcomeStatistics} before
 * @param {OutcomeStatistics} after
 * @returns {[estimate: number, bucket: string]}
 */
function estimateQuantile(quantile, before, after) {
  const rank = quantile * (Number(after.transfer_count) - Number(before.transfer_count));
  if (rank <= 0) return [NaN, ""];
  let lowerBound = 0;
  let lowerCount = 0;
  for (const [index, bucket] of after.latency_buckets.entries()) {
    const count = Number(bucket.cumulative_count) - Number(before.latency_buckets[index].cumulative_count);
    if (count >= rank) return [lowerBound + ((bucket.upper_bound_ms - lowerBound) * (rank - lowerCount)) / (count - lowerCount), `${lowerBound} to ${bucket.upper_bound_ms}`];
    [lowerBound, lowerCount] = [bucket.upper_bound_ms, count];
  }
  return [lowerBound, `${lowerBound} or more`];
}

/**
 * Returns NaN if the counter was reset or no time has passed.
 * @param {number} countChange
 * @param {string} startTimestamp
 * @param {string} endTimestamp
 */
function computeRate(countChange, startTimestamp, endTimestamp) {
  const milliseconds = convertToMilliseconds(endTimestamp) - convertToMilliseconds(startTimestamp);
  return countChange >= 0 && milliseconds > 0 && startTimestamp !== "0" ? (1000 * countChange) / milliseconds : NaN;
}

/**
 * @param {Overview} before
 * @param {Overview} after
 * @returns {Sample}
 */
export function computeSample(before, after) {
  /** @type {(outcome: string) => number} */
  const computeOutcomeRate = (outcome) => {
    const countChange = Number(findStatistics(after, outcome).transfer_count) - Number(findStatistics(before, outcome).transfer_count);
    // A load balancer may have chosen another gateway.
    return before.gateway === after.gateway ? computeRate(countChange, before.gateway_time, after.gateway_time) : NaN;
  };
  const committedRate = computeOutcomeRate("COMMITTED");
  const [[p50, p50Bucket], [p99, p99Bucket]] = [0.5, 0.99].map((quantile) =>
    committedRate > 0 ? estimateQuantile(quantile, findStatistics(before, "COMMITTED"), findStatistics(after, "COMMITTED")) : /** @type {const} */ ([NaN, ""]));
  const sealedCount = Number(after.status.sealed_record_count) - Number(before.status.sealed_record_count);
  return {
    time: convertToMilliseconds(after.gateway_time),
    sealedRate: computeRate(sealedCount, before.status.sealed_timestamp, after.status.sealed_timestamp),
    retryRate: RETRY_OUTCOMES.reduce((sum, outcome) => sum + computeOutcomeRate(outcome), 0),
    committedRate, p50, p99, p50Bucket, p99Bucket,
  };
}
