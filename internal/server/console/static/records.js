// Reads and describes a request, a transfer, a hold or an account.

import { CallError, getAccount, getEvidence, getHold, getTransfer, listNewestEntries, lookUpRequest } from "./api.js";
import { createElement, createFieldList, createNote, createTable } from "./elements.js";
import { formatAmount, formatCount, formatMoney, formatTime, formatTimestamp } from "./format.js";
import { createLookupButton, createWarning } from "./results.js";

/** @import { Account, Entry, Hold, Posting, Transfer } from "./api.js" */
/** @typedef {[className: string, meaning: string]} StateStyle */

const ENTRY_COUNT = 10;
/** The value of an ID field that refers to no record. */
const NO_ID = "0";

/** @type {Record<string, StateStyle>} */
const OUTCOME_STYLES = {
  COMMITTED: ["healthy", "The request has taken effect."],
  REFUSED: ["critical", "No money has moved, and none will."],
  CANCELLED: ["critical", "No money has moved, and none will."],
};
/** @type {Record<"REVERSED" | "PARTLY REVERSED", StateStyle>} */
const REVERSAL_STYLES = {
  "REVERSED": ["critical", "All of the money has been moved back."],
  "PARTLY REVERSED": ["warning", "Some of the money has been moved back. The postings below show how much."],
};
/** @type {Record<Hold["state"], StateStyle>} */
const HOLD_STYLES = {
  PENDING: ["warning", "The amount that is not yet captured is reserved, and cannot be spent."],
  CAPTURED: ["healthy", "The captured amount has moved, and nothing is reserved. The debit account's entries show any reversal of a capture."],
  VOIDED: ["notice", "The amount that was not captured has been released."],
  EXPIRED: ["notice", "The amount that was not captured in time has been released."],
};
/** @type {Record<string, StateStyle>} */
const ACCOUNT_STYLES = {
  OPEN: ["healthy", ""],
  DEBITS_FROZEN: ["critical", "Debits are refused, except for captures within a hold and forced postings."],
  FROZEN: ["critical", "All debits and credits are refused."],
  CLOSED: ["critical", "All debits and credits are refused, permanently."],
};

/**
 * @param {string} state
 * @param {StateStyle} style
 */
function createState(state, [className, meaning]) {
  return createElement("span", "", createElement("b", className, state), " ", meaning);
}

/**
 * @param {Posting[]} postings
 * @param {string[]} reversedAmounts One for each posting, or none.
 */
function createPostingTable(postings, reversedAmounts) {
  const hasReversal = reversedAmounts.length > 0;
  return createTable(["Debit", "Credit", "Minor units", ...(hasReversal ? ["Reversed", "Not reversed"] : [])], 2, postings.map((posting, index) => {
    const amounts = [posting.amount, ...(hasReversal ? [reversedAmounts[index], BigInt(posting.amount) - BigInt(reversedAmounts[index])] : [])];
    return [
      createLookupButton("account", posting.debit_account_id), createLookupButton("account", posting.credit_account_id),
      ...amounts.map((amount) => formatMoney(amount, posting.currency)),
    ];
  }));
}

/** @param {Transfer} transfer A transfer that has a reversal. */
function getReversalState({ postings, reversed_amounts }) {
  return postings.every((posting, index) => posting.amount === reversed_amounts[index]) ? "REVERSED" : "PARTLY REVERSED";
}

/** @param {Transfer} transfer */
function describeTransfer(transfer) {
  const reversalState = transfer.reversed_by !== NO_ID && getReversalState(transfer);
  return [
    createFieldList({
      ...(reversalState && {
        "State": createState(reversalState, REVERSAL_STYLES[reversalState]), "Newest reversal": createLookupButton("record", transfer.reversed_by),
      }),
      "Transfer ID": createElement("code", "", transfer.transfer_id),
      ...(transfer.reverses !== NO_ID && { "Reversal of": createLookupButton("record", transfer.reverses) }),
      ...(transfer.previous_reversal_id !== NO_ID && { "Previous reversal": createLookupButton("record", transfer.previous_reversal_id) }),
      ...(transfer.hold_id !== NO_ID && { "Capture of hold": createLookupButton("record", transfer.hold_id) }),
      ...(transfer.force && { Forced: "yes, without the check of funds" }),
      "Committed at": formatTimestamp(transfer.commit_timestamp), "Posted by": transfer.identity,
      ...(transfer.original_time && { "Original time": `${formatTime(Date.parse(transfer.original_time))}, in the ledger that it was imported from` }),
      "Value date": transfer.value_date || "none", "Reference": createElement("bdi", "", transfer.reference || "none"),
      ...(transfer.external_id && { "External ID": createElement("bdi", "", transfer.external_id) }),
    }),
    createPostingTable(transfer.postings, transfer.reversed_amounts),
  ];
}

/**
 * Returns the amount that hold still reserves.
 * @param {Hold} hold
 */
export function getRemainder(hold) {
  return hold.state === "PENDING" ? BigInt(hold.amount) - BigInt(hold.captured_amount) : 0n;
}

/** @param {Hold} hold */
function describeHold(hold) {
  return [
    createFieldList({
      "Hold": createState(hold.state, HOLD_STYLES[hold.state]), "Hold ID": createElement("code", "", hold.hold_id),
      "Amount": `${formatMoney(hold.amount, hold.currency)}, after any update`,
      "Captured": formatMoney(hold.captured_amount, hold.currency), "Still held": formatMoney(getRemainder(hold), hold.currency),
      "Capture deadline": formatTime(Date.parse(hold.expire_time)), "Reference": createElement("bdi", "", hold.reference || "none"),
      ...(hold.external_id && { "External ID": createElement("bdi", "", hold.external_id) }),
    }),
    createPostingTable([hold], []),
  ];
}

/**
 * Returns undefined if the gateway answers call with HTTP status 404.
 * @template T
 * @param {Promise<T>} call
 */
export function allowNotFound(call) {
  return call.catch((error) => {
    if (error instanceof CallError && error.httpStatus === 404) return undefined;
    throw error;
  });
}

/**
 * Returns undefined if neither a transfer nor a hold has id.
 * @param {string} token
 * @param {string} id
 */
export async function describeRecord(token, id) {
  const transfer = await allowNotFound(getTransfer(token, id));
  if (transfer) return describeTransfer(transfer);
  const hold = await allowNotFound(getHold(token, id));
  return hold && describeHold(hold);
}

/**
 * Takes an id that is neither a transfer's nor a hold's, and returns undefined if no record has it.
 * @param {string} token
 * @param {string} id
 */
export async function describeOtherRecord(token, id) {
  const record = await allowNotFound(getEvidence(token, id));
  return record && [
    createFieldList({ "Record ID": createElement("code", "", id), "Committed at": formatTimestamp(record.commit_timestamp), "Posted by": record.caller }),
    createNote(`This record moved no money: it is neither a transfer nor a hold, but for example a void, an expiry or an update. “kalden evidence receipt ${id}” and “kalden verify” show its content.`),
  ];
}

/**
 * Also describes the record of a committed request, which may since have been reversed or released.
 * @param {string} token
 * @param {string} identity
 * @param {string} requestKey
 */
export async function describeRequest(token, identity, requestKey) {
  const result = await lookUpRequest(token, identity, requestKey);
  const isCommitted = result.outcome === "COMMITTED";
  const fields = createFieldList({
    "Outcome": createState(result.outcome, OUTCOME_STYLES[result.outcome] ?? ["warning", "This is not final: do not pay again under a new key."]),
    "Identity": result.identity,
    "Request key": createElement("code", "", result.request_key),
    ...(isCommitted && { "Record ID": createLookupButton("record", result.transfer_id), "Committed at": formatTimestamp(result.commit_timestamp) }),
    ...(result.outcome === "REFUSED" && { Reason: result.reason }),
    ...(result.message && { Explanation: result.message }),
  });
  if (!isCommitted) return [fields];
  const record = await describeRecord(token, result.transfer_id).catch((error) => {
    const cause = error instanceof CallError && error.httpStatus === 403 ? "your credential lacks the role read" : "its record could not be read. Try again";
    return [createWarning(`It is unknown whether this was later reversed or released, because ${cause}.`)];
  });
  return [fields, createElement("h3", "", "Current state"), ...(record ?? [createNote("The request voided or updated a hold, or updated an account, so it moved no money.")])];
}

/** @param {Entry | Transfer} record */
function getKind(record) {
  return record.reverses !== NO_ID ? "reversal" : record.hold_id === NO_ID ? "transfer" : "capture";
}

/** @param {Transfer} transfer */
export function createTransferKind(transfer) {
  if (transfer.reversed_by === NO_ID) return getKind(transfer);
  const state = getReversalState(transfer);
  return createElement("span", REVERSAL_STYLES[state][0], `${state.toLowerCase()} ${getKind(transfer)}`);
}

/**
 * An entry nets the postings of its account, so only the transfer shows whether all of it was reversed.
 * @param {string} token
 * @param {Entry} entry
 * @param {Entry[]} newestEntries Includes all that are newer than entry, and therefore any reversal that has changed this account.
 */
async function describeEntryKind(token, entry, newestEntries) {
  const isReversed = newestEntries.some(({ reverses }) => reverses === entry.transfer_id);
  return isReversed ? createTransferKind(await getTransfer(token, entry.transfer_id)) : getKind(entry);
}

/** @param {Account} account */
export function createAccountStatus({ status }) {
  return createElement("span", ACCOUNT_STYLES[status][0], status);
}

/**
 * Returns undefined if no account has id.
 * @param {string} token
 * @param {string} id
 */
export async function describeAccount(token, id) {
  const account = await allowNotFound(getAccount(token, id));
  if (!account) return undefined;
  const { entries } = await listNewestEntries(token, id, account.timestamp, ENTRY_COUNT);
  const overdraft = account.overdraft_limit === "0" ? "no" : `by up to ${formatAmount(account.overdraft_limit)}`;
  const isBlocked = account.blocked_amount !== "0";
  const fields = createFieldList({
    "Account": createElement("code", "", account.id), "Status": createState(account.status, ACCOUNT_STYLES[account.status]),
    "Balance": `${formatMoney(account.balance, account.currency)}, in minor units`,
    "Held": createElement("span", "", `${formatMoney(account.held, account.currency)}, by `, account.held === "0" ? "pending holds" : createLookupButton("holds", id, "pending holds")),
    ...(isBlocked && { Blocked: `${formatMoney(account.blocked_amount, account.currency)}, which credits fill before they can be spent` }),
    "May be negative": isBlocked ? "no" : account.allow_negative ? "yes" : overdraft,
    "Available": account.allow_negative && !isBlocked ? "no limit" : `${formatMoney(account.available, account.currency)}: balance − held ${isBlocked ? "− blocked" : "+ overdraft limit"}`,
    "As of": formatTimestamp(account.timestamp),
  });
  if (entries.length === 0) return [fields, createNote("The account has no entries.")];
  const kinds = await Promise.all(entries.map((entry) => describeEntryKind(token, entry, entries)));
  return [
    fields, createNote(`The newest ${entries.length} of ${formatCount(entries[0].sequence_number)} entries.`),
    createTable(["Committed at", "Transfer ID", "Type", "Amount", "Balance"], 3, entries.map((entry, index) => [
      formatTimestamp(entry.commit_timestamp), createLookupButton("record", entry.transfer_id), kinds[index], formatAmount(entry.amount), formatAmount(entry.balance),
    ])),
  ];
}
