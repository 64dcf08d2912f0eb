// The first screen. The gateway decides what it says; this file adds only the case that the gateway is silent.

import { createElement, getElement, setChildren } from "./elements.js";

/** @import { Diagnosis, GatewayInfo } from "./api.js" */
/** @import { Content } from "./elements.js" */

const MONEY_CLASSES = { MOVING: "healthy", PARTLY_MOVING: "critical", STOPPED: "critical", UNKNOWN: "warning" };
const SEVERITY_CLASSES = { NOTICE: "notice", WARNING: "warning", CRITICAL: "critical" };

/**
 * Shows the parts between backticks as code.
 * @param {string} text
 */
function formatCommands(text) {
  return text.split("`").map((part, index) => (index % 2 ? createElement("code", "", part) : part));
}

/**
 * @param {keyof typeof SEVERITY_CLASSES} severity
 * @param {string} description
 * @param {Content[]} action
 */
function createProblem(severity, description, action) {
  return createElement("li", "", createElement("span", `badge ${SEVERITY_CLASSES[severity]}`, severity.toLowerCase()),
    createElement("div", "", createElement("b", "", description), createElement("p", "", ...action)));
}

/**
 * @param {string} summary
 * @param {string} className
 * @param {HTMLElement[]} problems
 */
function showDiagnosis(summary, className, problems) {
  setChildren("money", document.createTextNode(summary));
  getElement("money").className = className;
  setChildren("problems", ...problems);
}

/** @param {Diagnosis} diagnosis */
export function renderDiagnosis(diagnosis) {
  const problems = diagnosis.problems.map(({ severity, description, action }) => createProblem(severity, description, formatCommands(action)));
  if (diagnosis.money_state === "MOVING" && diagnosis.problems.every(({ severity }) => severity === "NOTICE")) {
    problems.unshift(createElement("li", "", createElement("span", "badge healthy", "healthy"), createElement("b", "", "Nothing is broken.")));
  }
  showDiagnosis(diagnosis.summary, MONEY_CLASSES[diagnosis.money_state], problems);
}

/**
 * Returns the name of gateway, as a link to its console if it has an HTTPS URL.
 * @param {GatewayInfo} gateway
 */
export function createGatewayLink(gateway) {
  if (!gateway.url.startsWith("https://")) return gateway.name;
  const link = createElement("a", "", gateway.name);
  link.setAttribute("href", `${gateway.url}/console/`);
  return link;
}

/**
 * @param {string} name Of the gateway that serves the page.
 * @param {GatewayInfo[]} gateways As it last listed them. One that was down may have returned.
 */
export function renderSilentGateway(name, gateways) {
  const links = gateways.filter((gateway) => gateway.name !== name).flatMap((gateway) => [", ", createGatewayLink(gateway)]).slice(1);
  const action = links.length
    ? ["Other gateways may still move money. Open the console of ", ...links, `. Then restart ${name}, or check your network.`]
    : [`No other gateway is known. Restart ${name}, or check your network.`];
  showDiagnosis("It is unknown whether money is moving.", "critical",
    [createProblem("CRITICAL", `${name}, which serves this page, does not answer. The figures below are out of date.`, action)]);
}
