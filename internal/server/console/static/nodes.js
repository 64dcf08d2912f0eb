import { createElement, createNote, createTable, setChildren } from "./elements.js";
import { formatCount } from "./format.js";

/** @import { ClusterStatus, NodeInfo } from "./api.js" */
/** @typedef {NodeInfo & {degradationCause: string | undefined}} ListedNode */

/** Above this count, a node is a square without its name. */
const MAX_NAMED_NODE_COUNT = 36;
const MAX_ROW_COUNT = 10;
const MAX_LOAD_LEVEL = 4;
/** Keeps the background traffic of an idle cluster from looking like load. */
const MIN_FULL_LOAD = 1000;
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** @param {ListedNode} node */
function isDown(node) {
  return !node.is_live && node.state !== "decommissioned";
}

/** @param {ListedNode} node */
function describeState(node) {
  const failure = isDown(node) ? "down" : node.degradationCause && `degraded (${node.degradationCause.replaceAll("_", " ")})`;
  if (!failure) return node.state;
  return node.state === "active" ? failure : `${failure}, ${node.state}`;
}

/**
 * @param {string} name
 * @param {ListedNode[]} members
 * @param {(node: ListedNode) => HTMLElement} createCell
 */
function createRack(name, members, createCell) {
  const downCount = members.filter(isDown).length;
  const summary = `${formatCount(members.filter((node) => node.is_live).length)} live${downCount ? `, ${formatCount(downCount)} down` : ""}`;
  return createElement("div", "rack",
    createElement("h3", "", name ? `Rack ${name}` : "Unknown rack", createElement("span", downCount ? "critical" : "note", summary)),
    createElement("div", "", ...members.sort((a, b) => compareNames(a.name, b.name)).map(createCell)));
}

/**
 * Lists nodes that are down first, then those that are degraded or out of service, then the busiest.
 * @param {ListedNode[]} nodes
 * @param {number} rowCount
 * @param {boolean} hasFigures
 */
function createNodeTable(nodes, rowCount, hasFigures) {
  /** @type {(node: ListedNode) => number} */
  const getSeverity = (node) => (isDown(node) ? 2 : Number(describeState(node) !== "active" && node.state !== "decommissioned"));
  const rows = nodes
    .toSorted((a, b) => getSeverity(b) - getSeverity(a) || b.operations_per_second - a.operations_per_second || compareNames(a.name, b.name))
    .slice(0, rowCount)
    .map((node) => [
      node.name, node.rack, node.address, createElement("span", ["", "warning", "critical"][getSeverity(node)], describeState(node)),
      ...(hasFigures ? listFigures(node) : []),
    ]);
  return createTable(["Node", "Rack", "Address", "State", ...(hasFigures ? ["Replicas", "Leaders", "Operations/s", "Free disk"] : [])], 4, rows);
}

/** @param {ListedNode} node */
function listFigures(node) {
  const liveFigures = node.is_live ? [formatCount(node.leader_count), formatCount(node.operations_per_second), formatFreeSpace(node)] : ["–", "–", "–"];
  return [formatCount(node.replica_count), ...liveFigures];
}

/** @param {ListedNode} node */
function formatFreeSpace(node) {
  const [available, total] = [Number(node.available_bytes), Number(node.total_bytes)];
  return total ? `${formatCount(available / 2 ** 30)} GiB (${formatCount((100 * available) / total)}%)` : "–";
}

/**
 * @param {NodeInfo[]} nodeInfos
 * @param {ClusterStatus} status
 * @param {string} filter Matches a whole name or rack if there is one, else a part of a name, address or state.
 * @param {boolean} showsAllRows
 */
export function renderNodes(nodeInfos, status, filter, showsAllRows) {
  const causesByName = new Map(status.degraded_nodes.map(({ node, cause }) => [node, cause]));
  const nodes = nodeInfos.map((node) => ({ ...node, degradationCause: causesByName.get(node.name) }));
  const hasFigures = !status.is_partial;
  const text = filter.trim().toLowerCase();
  let matches = nodes.filter((node) => node.name.toLowerCase() === text || node.rack.toLowerCase() === text);
  if (matches.length === 0) matches = nodes.filter((node) => `${node.name} ${node.address} ${describeState(node)}`.toLowerCase().includes(text));
  const matchSet = new Set(matches);
  const fullLoad = Math.max(MIN_FULL_LOAD, ...nodes.map((node) => node.operations_per_second));

  /** @param {ListedNode} node */
  function createCell(node) {
    const level = `load-${Math.round((MAX_LOAD_LEVEL * node.operations_per_second) / fullLoad)}`;
    const className = isDown(node) ? "down" : node.degradationCause ? "degraded" : node.state === "active" ? level : "inactive";
    const cell = createElement("span", `node ${className}`, ...(nodes.length <= MAX_NAMED_NODE_COUNT ? [node.name] : []));
    cell.classList.toggle("excluded", !matchSet.has(node));
    cell.dataset.name = node.name;
    cell.title = `${node.name}: ${describeState(node)}`;
    return cell;
  }

  const racks = [...Map.groupBy(nodes, (node) => node.rack)].sort(([a], [b]) => compareNames(a, b));
  setChildren("racks", ...racks.map(([name, members]) => createRack(name, members, createCell)));
  const rowCount = showsAllRows ? matches.length : Math.min(matches.length, MAX_ROW_COUNT);
  const notes = [
    !hasFigures && "Placement does not answer, so a node counts as down if it does not answer this gateway.",
    rowCount < nodes.length && `Showing ${formatCount(rowCount)} of ${formatCount(nodes.length)} nodes` +
      (text ? `; ${formatCount(matches.length)} match the filter.` : ": those that need attention, then the busiest."),
  ].filter((note) => note !== false);
  setChildren("nodes", ...notes.map(createNote), ...(rowCount > 0 ? [createNodeTable(matches, rowCount, hasFigures)] : []));
}
