// The elements that show the answer to a form, and the messages that several forms share.

import { CallError } from "./api.js";
import { createElement, createNote, setChildren } from "./elements.js";

/**
 * The newest content that was requested for each element ID.
 * @type {Map<string, Promise<HTMLElement[]>>}
 */
const requestedContents = new Map();

/** @param {string} text */
export function createWarning(text) {
  return createElement("p", "warning", text);
}

/**
 * Returns a button that looks up value.
 * @param {"record" | "account" | "holds"} kind
 * @param {string} value
 * @param {Node | string} [label]
 */
export function createLookupButton(kind, value, label = createElement("code", "", value)) {
  const button = createElement("button", "link", label);
  Object.assign(button.dataset, { kind, value });
  return button;
}

/**
 * @param {unknown} error
 * @param {string} subject Of the call that failed, such as "this account ID".
 */
export function explainError(error, subject) {
  const { httpStatus, detail } = error instanceof CallError ? error : { httpStatus: 0, detail: "" };
  switch (httpStatus) {
    case 400: return `The gateway has rejected the call: ${detail}`;
    case 401: return "Your credential is no longer accepted. Sign in again.";
    case 403: return "Your credential cannot read transfers, holds and accounts. Ask for one with the roles monitor and read.";
    case 429: return "The gateway is overloaded. Try again in a moment.";
    default: return `The cluster did not answer, which says nothing about ${subject}. See the problems above, and try again.${detail && ` The gateway reports: ${detail}`}`;
  }
}

/**
 * Shows content in the element with id, unless a later call or discardResults has superseded it.
 * @param {string} id
 * @param {Promise<HTMLElement[]>} content
 */
export async function showResult(id, content) {
  requestedContents.set(id, content);
  setChildren(id, createNote("Looking up…"));
  const children = await content;
  if (requestedContents.get(id) === content) setChildren(id, ...children);
}

/** Discards the results of all calls in progress. */
export function discardResults() {
  requestedContents.clear();
}
