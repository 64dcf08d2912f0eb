// The lookup of a request key, a transfer or an account.

import { CallError, getAccount, getTransfer, listNewestEntries, lookUpRequest } from "./api.js";
import { createElement, createFieldList, createNote, createTable, getElement, getInput, setChildren } from "./elements.js";
import { formatAmount, formatCount, formatTimestamp } from "./format.js";

/** @import { Transfer } from "./api.js" */
/** @typedef {"request" | "transfer" | "account"} Kind */

const ENTRY_COUNT = 10;
const MAX_TRANSFER_ID = 2n ** 64n - 1n;

/** @type {Record<string, string>} */
const OUTCOME_CLASSES = { COMMITTED: "healthy", REFUSED: "critical", CANCELLED: "critical" };
/** @type {Record<string, string>} */
const OUTCOME_MEANINGS = { COMMITTED: "The request has taken effect.", REFUSED: "No money has moved, and none will.", CANCELLED: "No money has moved, and none will." };

/** @type {(pattern: RegExp) => (value: string) => boolean} */
const createNameCheck = (pattern) => (value) => pattern.test(value) && value !== "." && value !== "..";

/**
 * @type {Record<Kind, {
 *   label: string, format: string, isValid: (value: string) => boolean, explainAbsence: (value: string) => string,
 *   describe: (token: string, value: string) => Promise<HTMLElement[]>,
 * }>}
 */
const KINDS = {
  request: {
    label: "request key", format: "1 to 128 letters, digits and . _ : / + = -", isValid: createNameCheck(/^[\w.:/+=-]{1,128}$/), describe: describeRequest,
    explainAbsence: () => "This gateway cannot look up request keys.",
  },
  transfer: {
    label: "transfer ID", format: "a number of 19 digits", isValid: (value) => /^[1-9]\d*$/.test(value) && BigInt(value) <= MAX_TRANSFER_ID,
    describe: async (token, value) => describeTransfer(await getTransfer(token, value)),
    explainAbsence: (value) => `No transfer that moved money has the ID ${value}, under any identity. Holds, voids and account updates are not shown here. A spreadsheet may have rounded its last digits. ` +
      "A refused or unfinished transfer has no ID: look up its request key.",
  },
  account: {
    label: "account ID", format: "1 to 64 letters, digits and . _ : -", isValid: createNameCheck(/^[\w.:-]{1,64}$/), describe: describeAccount,
    explainAbsence: (value) => `No account has the ID “${value}”. IDs are case-sensitive.`,
  },
};

let lookupCount = 0;

/**
 * Returns a button that looks up value.
 * @param {Kind} kind
 * @param {string} value
 */
function createLookupButton(kind, value) {
  const button = createElement("button", "link", createElement("code", "", value));
  Object.assign(button.dataset, { kind, value });
  return button;
}

/** @param {Transfer} transfer */
function describeTransfer(transfer) {
  return [
    createFieldList({
      "Transfer ID": createElement("code", "", transfer.transfer_id), "Committed at": formatTimestamp(transfer.commit_timestamp), "Posted by": transfer.identity,
      "Value date": transfer.value_date || "none", "Reference": createElement("bdi", "", transfer.reference || "none"),
    }),
    createTable(["Debit", "Credit", "Minor units"], 2, transfer.postings.map((posting) => [
      createLookupButton("account", posting.debit_account_id), createLookupButton("account", posting.credit_account_id), `${formatAmount(posting.amount)} ${posting.currency}`,
    ])),
  ];
}

/**
 * @param {string} token
 * @param {string} requestKey
 */
async function describeRequest(token, requestKey) {
  const result = await lookUpRequest(token, getInput("identity").value.trim(), requestKey);
  return [createFieldList({
    "Outcome": createElement("span", "", createElement("b", OUTCOME_CLASSES[result.outcome] ?? "warning", result.outcome), " ",
      OUTCOME_MEANINGS[result.outcome] ?? "This is not final: do not pay again under a new key."),
    "Identity": result.identity,
    "Request key": createElement("code", "", result.request_key),
    ...(result.outcome === "COMMITTED" && { "Transfer ID": createLookupButton("transfer", result.transfer_id), "Committed at": formatTimestamp(result.commit_timestamp) }),
    ...(result.message && { Explanation: result.message }),
  })];
}

/**
 * @param {string} token
 * @param {string} id
 */
async function describeAccount(token, id) {
  const account = await getAccount(token, id);
  const { entries } = await listNewestEntries(token, id, account.timestamp, ENTRY_COUNT);
  const overdraft = account.overdraft_limit === "0" ? "no" : `by up to ${formatAmount(account.overdraft_limit)}`;
  const fields = createFieldList({
    "Account": createElement("code", "", account.id), "Balance": `${formatAmount(account.balance)} ${account.currency}, in minor units`,
    "May be negative": account.allow_negative ? "yes" : overdraft, "As of": formatTimestamp(account.timestamp),
  });
  if (entries.length === 0) return [fields, createNote("The account has no entries.")];
  return [
    fields, createNote(`The newest ${entries.length} of ${formatCount(entries[0].sequence_number)} entries.`),
    createTable(["Committed at", "Transfer ID", "Amount", "Balance"], 2, entries.map((entry) => [
      formatTimestamp(entry.commit_timestamp), createLookupButton("transfer", entry.transfer_id), formatAmount(entry.amount), formatAmount(entry.balance),
    ])),
  ];
}

/**
 * @param {unknown} error
 * @param {Kind} kind
 * @param {string} value
 */
function explainError(error, kind, value) {
  switch (error instanceof CallError ? error.httpStatus : 0) {
    case 400: return kind === "request" ? "That is not a valid client identity. Choose one from the list." : `“${value}” is not a valid ${KINDS[kind].label}.`;
    case 401: return "Your credential is no longer accepted. Sign in again.";
    case 403: return "Your credential cannot read transfers and accounts. Ask for one with the roles monitor and read.";
    case 404: return KINDS[kind].explainAbsence(value);
    case 429: return "The gateway is overloaded. Try again in a moment.";
    default: return `The cluster did not answer, which says nothing about this ${KINDS[kind].label}. See the problems above, and try again.`;
  }
}

function getKind() {
  return /** @type {Kind} */ (getInput("lookup-kind").value);
}

function updateIdentityField() {
  getElement("identity-label").hidden = getInput("identity").disabled = getKind() !== "request";
}

/** @param {string} token */
async function runLookup(token) {
  const [kind, value, lookupNumber] = [getKind(), getInput("lookup-value").value.trim(), ++lookupCount];
  const { label, format, isValid, describe } = KINDS[kind];
  /** @type {(text: string) => HTMLElement[]} */
  const createMessage = (text) => [createElement("p", "warning", text)];
  setChildren("lookup-result", createNote("Looking up…"));
  const content = isValid(value)
    ? await describe(token, value).catch((error) => createMessage(explainError(error, kind, value)))
    : createMessage(`“${value}” is not a valid ${label}: expected ${format}`);
  if (lookupNumber === lookupCount) setChildren("lookup-result", ...content);
}

/** Removes the result, and discards that of a lookup in progress. */
export function clearLookup() {
  lookupCount++;
  setChildren("lookup-result");
}

/** @param {string[]} identities */
export function setIdentities(identities) {
  setChildren("identities", ...identities.map((identity) => createElement("option", "", identity)));
}

/** @param {() => string} getToken */
export function startLookupForm(getToken) {
  updateIdentityField();
  getElement("lookup-kind").addEventListener("change", updateIdentityField);
  getElement("lookup").addEventListener("submit", (event) => {
    event.preventDefault();
    void runLookup(getToken());
  });
  getElement("lookup-result").addEventListener("click", (event) => {
    const { kind, value } = /** @type {HTMLElement} */ (event.target).closest("button")?.dataset ?? {};
    if (!kind || !value) return;
    [getInput("lookup-kind").value, getInput("lookup-value").value] = [kind, value];
    updateIdentityField();
    void runLookup(getToken());
  });
}
