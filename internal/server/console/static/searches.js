// Reads and describes the lists that the search index serves.

import { CallError, listAccounts, listHolds, listTransfers } from "./api.js";
import { createElement, createNote, createTable } from "./elements.js";
import { formatCount, formatMoney, formatTime, formatTimestamp } from "./format.js";
import { allowNotFound, createAccountStatus, createTransferKind, getRemainder } from "./records.js";
import { createLookupButton, createWarning, explainError } from "./results.js";

/** @import { Account, Page, PageOptions } from "./api.js" */
/** @import { Content } from "./elements.js" */

/**
 * @template P The type of a page.
 * @typedef {{
 *   readPage: (options: PageOptions) => Promise<P>, headings: string[], textColumnCount: number, createRows: (page: P) => Content[][],
 *   emptyMessage: string, summarize?: (page: P) => string,
 * }} List
 */

const PAGE_SIZE = "20";

/**
 * Reads the present or, if the index cannot reach it, the index's own snapshot. The note states which.
 * @template {{timestamp: string}} R
 * @param {(allowsStale: boolean) => Promise<R>} read
 */
export async function readSnapshot(read) {
  try {
    const response = await read(false);
    return { response, isStale: false, note: createNote(`As of ${formatTimestamp(response.timestamp)}.`) };
  } catch (error) {
    if (!(error instanceof CallError && [503, 504].includes(error.httpStatus))) throw error;
    const response = await read(true);
    const note = createWarning(`The search index is behind. This is the state of ${formatTimestamp(response.timestamp)}, and omits everything that happened later.`);
    return { response, isStale: true, note };
  }
}

/**
 * Returns the first rows of list, and a button that appends the next ones from the same snapshot.
 * @template {Page} P
 * @param {List<P>} list
 */
async function describeList(list) {
  /** @type {(pageToken: string, allowsStale: boolean) => Promise<P>} */
  const readNonEmptyPage = async (pageToken, allowsStale) => {
    const page = await list.readPage({ page_size: PAGE_SIZE, page_token: pageToken, allow_stale: String(allowsStale) });
    return page.next_page_token && list.createRows(page).length === 0 ? readNonEmptyPage(page.next_page_token, allowsStale) : page;
  };
  const { response: firstPage, isStale, note } = await readSnapshot((allowsStale) => readNonEmptyPage("", allowsStale));
  if (list.createRows(firstPage).length === 0) return [note, createWarning(isStale ? "Nothing matched at that time." : list.emptyMessage)];

  const container = createElement("div", "list");
  container.tabIndex = -1;
  /** @type {(rows: Content[][], pageToken: string, ...warnings: HTMLElement[]) => void} */
  const showRows = (rows, pageToken, ...warnings) => {
    const button = createElement("button", "", "Show more");
    button.addEventListener("click", () => {
      button.setAttribute("disabled", "");
      readNonEmptyPage(pageToken, isStale).then(
        (page) => showRows([...rows, ...list.createRows(page)], page.next_page_token),
        (error) => showRows(rows, pageToken, createWarning(explainError(error, "the remaining rows"))));
    });
    container.replaceChildren(createTable(list.headings, list.textColumnCount, rows),
      createNote(pageToken ? `Showing the first ${formatCount(rows.length)}.` : `${formatCount(rows.length)} in total.`), ...warnings, ...(pageToken ? [button] : []));
    // The button that had the focus is gone.
    if (container.isConnected) (pageToken ? button : container).focus({ preventScroll: true });
  };
  showRows(list.createRows(firstPage), firstPage.next_page_token);
  return [note, ...(list.summarize ? [createElement("p", "", list.summarize(firstPage))] : []), container];
}

/** @param {Account} account */
function createAccountRow(account) {
  const [balance, held, blocked, available] = [account.balance, account.held, account.blocked_amount, account.available].map((amount) => formatMoney(amount, account.currency));
  return [createLookupButton("account", account.id), createAccountStatus(account), balance, held, blocked, account.allow_negative && account.blocked_amount === "0" ? "no limit" : available];
}

/**
 * @param {string} token
 * @param {{owner_id: string} | {status: string}} filter
 * @param {string} emptyMessage
 */
export function describeAccounts(token, filter, emptyMessage) {
  return describeList({
    readPage: (options) => listAccounts(token, filter, options), emptyMessage,
    headings: ["Account", "Status", "Balance", "Held", "Blocked", "Available"], textColumnCount: 2,
    createRows: (page) => page.accounts.map(createAccountRow),
  });
}

/**
 * @param {string} token
 * @param {string} externalID
 */
export function describeTransfers(token, externalID) {
  return describeList({
    readPage: (options) => listTransfers(token, externalID, options),
    emptyMessage: `No transfer or capture has the external ID “${externalID}”. Letter case and spaces count. Holds, and refused or unfinished transfers, are not searched: look up their request keys.`,
    headings: ["Committed at", "Transfer ID", "Type", "Postings"], textColumnCount: 4,
    createRows: (page) => page.transfers.map((transfer) => [
      formatTimestamp(transfer.commit_timestamp), createLookupButton("record", transfer.transfer_id), createTransferKind(transfer),
      createElement("div", "", ...transfer.postings.map((posting) =>
        createElement("span", "", `${posting.debit_account_id} → ${posting.credit_account_id}: ${formatMoney(posting.amount, posting.currency)}`))),
    ]),
  });
}

/**
 * @param {string} token
 * @param {string} accountID
 */
export async function describePendingHolds(token, accountID) {
  // The gateway also answers 404 for an account that was opened after a stale snapshot.
  let isStale = false;
  const content = await allowNotFound(describeList({
    readPage: (options) => {
      isStale = options.allow_stale === "true";
      return listHolds(token, accountID, options);
    },
    emptyMessage: `No pending hold debits the account “${accountID}”. Holds that credit it are not searched.`,
    headings: ["Hold ID", "Credit", "Capture deadline", "Amount", "Still held"], textColumnCount: 3,
    summarize: (page) => `All pending holds of “${accountID}” reserve ${formatMoney(page.held, page.holds[0].currency)}.`,
    createRows: (page) => page.holds.map((hold) => [
      createLookupButton("record", hold.hold_id), createLookupButton("account", hold.credit_account_id), formatTime(Date.parse(hold.expire_time)),
      formatMoney(hold.amount, hold.currency), formatMoney(getRemainder(hold), hold.currency),
    ]),
  }));
  return content ?? (isStale ? [createWarning(`The search index is behind, and does not know the account “${accountID}”. It may have been opened since.`)] : undefined);
}
