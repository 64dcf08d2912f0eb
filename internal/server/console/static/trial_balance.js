// The form of the trial balance.

import { getTrialBalance } from "./api.js";
import { createElement, createNote, createTable, getElement, getInput } from "./elements.js";
import { formatAmount } from "./format.js";
import { createWarning, explainError, showResult } from "./results.js";
import { readSnapshot } from "./searches.js";

/** @import { TrialBalanceRow } from "./api.js" */

const DAY_MS = 86_400_000;
const MIN_TIME_MS = 1e12;
const SUM_FIELDS = /** @type {const} */ (["debits", "credits", "balance"]);

/**
 * Returns the row of each class of currency, and then their sums.
 * @param {[currency: string, rows: TrialBalanceRow[]]} group
 */
function createCurrencyRows([currency, rows]) {
  const sums = SUM_FIELDS.map((field) => formatAmount(rows.reduce((sum, row) => sum + BigInt(row[field]), 0n)));
  return [
    ...rows.map((row) => [currency, row.class === "*" ? "(all further classes)" : row.class ? createElement("code", "", row.class) : "(no class)", ...SUM_FIELDS.map((field) => formatAmount(row[field]))]),
    [currency, "All classes", ...sums].map((text) => createElement("b", "", text)),
  ];
}

/**
 * @param {string} token
 * @param {string} date A day in UTC as YYYY-MM-DD, or empty for the present.
 */
async function describeTrialBalance(token, date) {
  const endMs = Date.parse(date) + DAY_MS;
  // The gateway's own message would name a timestamp. It still refuses a future one if this browser's clock is ahead.
  if (endMs > Date.now()) return [createWarning(`The day ${date} has not ended in UTC. Choose an earlier one, or leave the date empty for the present.`)];
  // The gateway takes a lower timestamp for one in another unit.
  if (endMs < MIN_TIME_MS) return [createNote(`The ledger's timestamps start after ${date}. An imported posting counts from its import.`)];
  const timestamp = date ? String(BigInt(endMs) * 1_000_000n - 1n) : "0";
  const { response, note } = await readSnapshot(async (allowsStale) => {
    // A call for the present waits until the index has every import.
    if (date && !allowsStale) await getTrialBalance(token, "0", false);
    return getTrialBalance(token, timestamp, allowsStale);
  });
  if (date && response.imported_history !== "COMPLETE") {
    const verb = response.imported_history === "INCOMPLETE" ? "would" : "might";
    return [createWarning(`The totals of ${date} ${verb} lack transfers of that time that were imported later. Use the statements of that day.`)];
  }
  if (response.rows.length === 0) return [note, createNote("No posting had committed by then.")];
  const groups = [...Map.groupBy(response.rows, (row) => row.currency)].sort(([a], [b]) => (a < b ? -1 : 1));
  return [note, createTable(["Currency", "Class", "Debits", "Credits", "Balance"], 2, groups.flatMap(createCurrencyRows))];
}

/** @param {() => string} getToken */
export function startTrialBalanceForm(getToken) {
  getElement("trial-balance").addEventListener("submit", (event) => {
    event.preventDefault();
    void showResult("trial-balance-result",
      describeTrialBalance(getToken(), getInput("trial-balance-date").value).catch((error) => [createWarning(explainError(error, "the trial balance"))]));
  });
}
