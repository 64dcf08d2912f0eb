// Posts one transfer over HTTP, at most once however often it runs. Needs Node.js 20 and a token.
//
//   KALDEN_CLUSTER=cluster.json node examples/node/post_transfer.mjs invoice-42 alice bob 1250 EUR

import { readFileSync } from "node:fs";
import { request } from "node:https";
import { dirname, resolve } from "node:path";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

/**
 * @typedef {{outcome?: string, is_final?: boolean, transfer_id?: string, reason?: string, message: string,
 *   original_outcome?: string, original_transfer_id?: string}} Result
 */

const MAX_ATTEMPT_COUNT = 6;
/** The gateway answers within 5 s. */
const ATTEMPT_TIMEOUT_MS = 6000;

// Node.js would exit with 1, which here means that the key can never move money.
process.on("uncaughtException", (error) => {
  console.log("not settled; run again with the same request key:", error.message);
  process.exit(2);
});

const clusterFile = process.env.KALDEN_CLUSTER ?? "cluster.json";
/** @type {{ca_file: string, token: string, gateways: {url: string}[]}} */
const cluster = JSON.parse(readFileSync(clusterFile, "utf8"));
const ca = readFileSync(resolve(dirname(clusterFile), cluster.ca_file));

/**
 * @param {string} gatewayURL
 * @param {object} transfer
 * @returns {Promise<Result>}
 */
function sendTransfer(gatewayURL, transfer) {
  const headers = { Authorization: `Bearer ${cluster.token}`, "Content-Type": "application/json" };
  return new Promise((resolve, reject) => {
    request(`${gatewayURL}/v1/transfers`, { method: "POST", ca, headers, signal: AbortSignal.timeout(ATTEMPT_TIMEOUT_MS) })
      .on("response", (response) => resolve(/** @type {Promise<Result>} */ (json(response))))
      .on("error", reject)
      .end(JSON.stringify(transfer));
  });
}

/**
 * Repeats the same transfer on each gateway in turn. Only the body counts, not the HTTP status.
 * @param {object} transfer
 * @returns {Promise<Result>}
 */
async function postTransfer(transfer) {
  for (let attemptIndex = 0; ; attemptIndex++) {
    const { url } = cluster.gateways[attemptIndex % cluster.gateways.length];
    const result = await sendTransfer(url, transfer).catch((error) => /** @type {Result} */ ({ message: error.message }));
    // Repeating an INVALID body cannot change its result.
    if (result.is_final || result.outcome === "INVALID" || attemptIndex + 1 === MAX_ATTEMPT_COUNT) return result;
    await sleep(Math.random() * 100 * 2 ** attemptIndex);
  }
}

if (process.argv.length !== 7) {
  console.error("expected the arguments REQUEST_KEY DEBIT_ACCOUNT CREDIT_ACCOUNT AMOUNT CURRENCY");
  process.exit(2);
}
// The request key names the business event, so a rerun after a crash uses the same key.
// The amount stays a string, because a Number is exact only up to 2^53.
const [requestKey, debitAccountID, creditAccountID, amount, currency] = process.argv.slice(2);
const result = await postTransfer({
  request_key: requestKey,
  postings: [{ debit_account_id: debitAccountID, credit_account_id: creditAccountID, amount, currency }],
});
if (result.outcome === "COMMITTED") {
  console.log("committed as transfer", result.transfer_id);
} else if (result.is_final || result.original_outcome === "REFUSED") {
  // Only here is it known that the key has moved no money, and never will.
  console.log("not posted:", result.outcome, result.reason, result.message);
  process.exitCode = 1;
} else if (result.original_outcome === "COMMITTED") {
  console.log("already paid, with other details, as transfer", result.original_transfer_id);
  process.exitCode = 3;
} else {
  // This or an earlier run may have moved the money. Do not report a failure, or choose a new key.
  console.log("not settled; run again with the same request key:", result.outcome ?? "UNKNOWN", result.message);
  process.exitCode = 2;
}
