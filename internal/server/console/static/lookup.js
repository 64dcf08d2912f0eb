// The lookup form.

import { CallError } from "./api.js";
import { createElement, getElement, getInput, setChildren } from "./elements.js";
import { describeAccount, describeOtherRecord, describeRecord, describeRequest } from "./records.js";
import { createWarning, explainError, showResult } from "./results.js";
import { describeAccounts, describePendingHolds, describeTransfers } from "./searches.js";

/** @typedef {"request" | "record" | "external" | "account" | "holds" | "owner" | "status"} Kind */

const MAX_RECORD_ID = 2n ** 64n - 1n;

/** @type {(pattern: RegExp) => (value: string) => boolean} */
const createNameCheck = (pattern) => (value) => pattern.test(value) && value !== "." && value !== "..";

const ACCOUNT_ID_SYNTAX = { format: "1 to 64 letters, digits and . _ : -", isValid: createNameCheck(/^[\w.:-]{1,64}$/) };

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
    describe: async (token, value) => (await describeRecord(token, value)) ?? (await describeOtherRecord(token, value)) ?? [createWarning(
      `No record has the ID ${value}, under any identity. A spreadsheet may have rounded its last digits. ` +
      "A refused or unfinished transfer has no ID: look up its request key.")],
  },
  external: {
    label: "external ID", format: "1 to 35 characters", isValid: (value) => /^\P{Cc}{1,35}$/u.test(value), describe: describeTransfers,
  },
  account: {
    label: "account ID", ...ACCOUNT_ID_SYNTAX,
    describe: async (token, value) => (await describeAccount(token, value)) ?? describeMissingAccount(value),
  },
  holds: {
    label: "account ID", ...ACCOUNT_ID_SYNTAX,
    describe: async (token, value) => (await describePendingHolds(token, value)) ?? describeMissingAccount(value),
  },
  owner: {
    label: "owner ID", ...ACCOUNT_ID_SYNTAX,
    describe: (token, value) => describeAccounts(token, { owner_id: value }, `No account was opened with the owner ID “${value}”. IDs are case-sensitive.`),
  },
  status: {
    label: "status", format: "one from the list", isValid: (value) => value !== "",
    describe: (token, value) => describeAccounts(token, { status: value }, `No account has the status ${value}.`),
  },
};

/** @param {string} id */
function describeMissingAccount(id) {
  return [createWarning(`No account has the ID “${id}”. IDs are case-sensitive.`)];
}

function getKind() {
  return /** @type {Kind} */ (getInput("lookup-kind").value);
}

/** Hides the fields that the selected kind does not use. */
function updateFields() {
  const kind = getKind();
  for (const [id, isUsed] of Object.entries({ "identity": kind === "request", "lookup-value": kind !== "status", "lookup-status": kind === "status" })) {
    getElement(`${id}-label`).hidden = getInput(id).disabled = !isUsed;
  }
}

/**
 * @param {string} token
 * @param {Kind} kind
 */
async function describeLookup(token, kind) {
  const { label, format, isValid, describe } = KINDS[kind];
  const typedValue = getInput(kind === "status" ? "lookup-status" : "lookup-value").value;
  // Spaces can be part of an external ID.
  const value = kind === "external" ? typedValue : typedValue.trim();
  if (!isValid(value)) return [createWarning(`“${value}” is not a valid ${label}: expected ${format}`)];
  return describe(token, value).catch((error) => {
    const isIdentityInvalid = kind === "request" && error instanceof CallError && error.httpStatus === 400;
    return [createWarning(isIdentityInvalid ? "That is not a valid client identity. Choose one from the list." : explainError(error, `this ${label}`))];
  });
}

/** @param {string} token */
function runLookup(token) {
  return showResult("lookup-result", describeLookup(token, getKind()));
}

/** @param {string[]} identities */
export function setIdentities(identities) {
  setChildren("identities", ...identities.map((identity) => createElement("option", "", identity)));
}

/** @param {() => string} getToken */
export function startLookupForm(getToken) {
  updateFields();
  getElement("lookup-kind").addEventListener("change", updateFields);
  getElement("lookup").addEventListener("submit", (event) => {
    event.preventDefault();
    void runLookup(getToken());
  });
  getElement("lookup-result").addEventListener("click", (event) => {
    const { kind, value } = /** @type {HTMLElement} */ (event.target).closest("button")?.dataset ?? {};
    if (!kind || !value) return;
    [getInput("lookup-kind").value, getInput("lookup-value").value] = [kind, value];
    updateFields();
    // The clicked row of a long list can be far below the place of its result.
    void runLookup(getToken()).then(() => getElement("lookup").scrollIntoView({ block: "start" }));
  });
}
