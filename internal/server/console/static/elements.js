// Element builders. Strings always become text nodes, never markup.

/** @typedef {Node | string} Content */

/**
 * @param {string} tagName
 * @param {string} className
 * @param {...Content} children
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * Replaces the children of an element unless they are equal, which keeps a text selection.
 * @param {string} id
 * @param {...Node} children
 */
export function setChildren(id, ...children) {
  const parent = getElement(id);
  if (parent.childNodes.length !== children.length || children.some((child, index) => !child.isEqualNode(parent.childNodes[index]))) {
    parent.replaceChildren(...children);
  }
}

/** @param {string} text */
export function createNote(text) {
  return createElement("p", "note", text);
}

/**
 * @param {string[]} headings
 * @param {number} textColumnCount The remaining columns are aligned right.
 * @param {Content[][]} rows
 */
export function createTable(headings, textColumnCount, rows) {
  /** @type {(tagName: string, cells: Content[]) => HTMLElement} */
  const createRow = (tagName, cells) =>
    createElement("tr", "", ...cells.map((content, index) => {
      const cell = createElement(tagName, index < textColumnCount ? "" : "numeric", content);
      cell.dataset.heading = headings[index]; // A narrow screen shows it in each cell.
      return cell;
    }));
  return createElement("table", "",
    createElement("thead", "", createRow("th", headings)),
    createElement("tbody", "", ...rows.map((row) => createRow("td", row))));
}

/** @param {Record<string, Content>} fields */
export function createFieldList(fields) {
  return createElement("dl", "", ...Object.entries(fields).flatMap(([name, value]) => [createElement("dt", "", name), createElement("dd", "", value)]));
}
