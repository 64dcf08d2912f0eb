const countFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const estimateFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });

/** @param {number | string} count */
export function formatCount(count) {
  return countFormat.format(Number(count));
}

/** @param {number} value */
export function formatEstimate(value) {
  return `about ${estimateFormat.format(value)}`;
}

/** @param {number} value */
export function formatCompact(value) {
  return compactFormat.format(value);
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  if (milliseconds < 1000) return `${milliseconds} ms`;
  return milliseconds < 120_000 ? `${(milliseconds / 1000).toFixed(1)} s` : `${formatCount(milliseconds / 60_000)} min`;
}

/** @param {string} timestamp Nanoseconds since the Unix epoch. */
export function convertToMilliseconds(timestamp) {
  return Number(BigInt(timestamp) / 1_000_000n);
}

/** @param {number} milliseconds Since the Unix epoch. */
export function formatTimeOfDay(milliseconds) {
  return new Date(milliseconds).toISOString().slice(11, 19);
}

/** @param {number} milliseconds Since the Unix epoch. */
export function formatTime(milliseconds) {
  return new Date(milliseconds).toISOString().replace("T", " ").replace("Z", " UTC");
}

/** @param {string} timestamp Nanoseconds since the Unix epoch. */
export function formatTimestamp(timestamp) {
  return formatTime(convertToMilliseconds(timestamp));
}

/** @param {string | bigint} amount A 64-bit integer, which a number would round. */
export function formatAmount(amount) {
  return countFormat.format(BigInt(amount));
}

/**
 * @param {string | bigint} amount In minor units.
 * @param {string} currency
 */
export function formatMoney(amount, currency) {
  return `${formatAmount(amount)} ${currency}`;
}
