// The lookup form.

import { CallError } from "./api.js";
import { createElement, createNote, getElement, getInput, setChildren } from "./elements.js";
import { describeAccount, describeRecord, describeRequest } from "./records.js";

/** @typedef {"request" | "record" | "account"} Kind */

const MAX_RECORD_ID = 2n ** 64n - 1n;

/** @type {(pattern: RegExp) => (value: string) => boolean} */
const createNameCheck = (pattern) => (value) => pattern.test(value) && value !== "." && value !== "..";

/**
 * @type {Record<Kind, {
 *   label: string, format: string, isValid: (value: string) => boolean,
 *   describe: (token: string, value: string) => Promise<HTMLElement[]>,
 * }>}
 */
const KINDS = {
  request: {
    label: "request key", format: "1 to 128 letters, digits and . _ : / + = -", isValid: createNameCheck(/^[\w.:/+=-]{1,128}$/),
    describe: (token, value) => describeRequest(token, getInput("identity").value.trim(), value),
  },
  record: {
    label: "transfer or hold ID", format: "a number of 19 digits", isValid: (value) => /^[1-9]\d*$/.test(value) && BigInt(value) <= MAX_RECORD_ID,
    describe: async (token, value) => (await describeRecord(token, value)) ?? createMessage(
      `No transfer or hold has the ID ${value}, under any identity. Voids, expiries and account updates are not shown here. A spreadsheet may have rounded its last digits. ` +
      "A refused or unfinished transfer has no ID: look up its request key."),
  },
  account: {
    label: "account ID", format: "1 to 64 letters, digits and . _ : -", isValid: createNameCheck(/^[\w.:-]{1,64}$/),
    describe: async (token, value) => (await describeAccount(token, value)) ?? createMessage(`No account has the ID “${value}”. IDs are case-sensitive.`),
  },
};

let lookupCount = 0;

/** @param {string} text */
function createMessage(text) {
  return [createElement("p", "warning", text)];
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
    case 403: return "Your credential cannot read transfers, holds and accounts. Ask for one with the roles monitor and read.";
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
  setChildren("lookup-result", createNote("Looking up…"));
  const content = isValid(value)
    ? await describe(token, value).catch((error) => createMessage(explainError(error, kind, value)))
    : createMessage(`“${value}” is not a valid ${label}: expected ${format}`);
  if (lookupNumber === lookupCount) setChildren("lookup-result", ...content);
}

/** Empties the form and its result, and discards the result of a lookup in progress. */
export function clearLookup() {
  lookupCount++;
  getInput("identity").value = getInput("lookup-value").value = "";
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
