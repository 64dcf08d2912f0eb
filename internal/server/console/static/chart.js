import { createElement, getElement, setChildren } from "./elements.js";
import { formatCompact, formatTimeOfDay } from "./format.js";

/** @import { Sample, SampleValues } from "./samples.js" */
/**
 * The legend shows bucketField, if there is one, instead of the estimate that the line draws.
 * @typedef {{label: string, field: keyof SampleValues, className: string, bucketField?: "p50Bucket" | "p99Bucket"}} Series
 */

const HEIGHT = 150;
const MARGIN = { left: 40, right: 4, top: 10, bottom: 20 };
const MIN_SPAN_MS = 30_000;
const GRID_STEP_COUNT = 4;

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
function createShape(tagName, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/**
 * Returns the lowest round number that is at least value.
 * @param {number} value
 */
function roundUpStep(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 1.5, 2, 2.5, 5].find((factor) => factor * magnitude >= value) ?? 10);
}

/**
 * Draws a line chart with a legend of the latest values. An unknown value is a gap.
 * @param {string} id
 * @param {Sample[]} samples
 * @param {Series[]} allSeries
 */
export function renderChart(id, samples, allSeries) {
  const width = getElement(id).clientWidth;
  const values = allSeries.flatMap(({ field }) => samples.map((sample) => sample[field])).filter(Number.isFinite);
  const step = roundUpStep(Math.max(1, ...values) / GRID_STEP_COUNT);
  const endTime = samples.at(-1)?.time ?? Date.now();
  const span = Math.max(MIN_SPAN_MS, endTime - (samples[0]?.time ?? endTime));
  /** @type {(time: number) => number} */
  const getX = (time) => width - MARGIN.right - ((endTime - time) / span) * (width - MARGIN.left - MARGIN.right);
  /** @type {(value: number) => number} */
  const getY = (value) => HEIGHT - MARGIN.bottom - (value / (step * GRID_STEP_COUNT)) * (HEIGHT - MARGIN.top - MARGIN.bottom);

  const chart = createShape("svg", { height: HEIGHT, "aria-hidden": "true" });
  for (let index = 0; index <= GRID_STEP_COUNT; index++) {
    const y = getY(index * step);
    chart.append(
      createShape("line", { x1: MARGIN.left, x2: width - MARGIN.right, y1: y, y2: y }),
      createShape("text", { x: MARGIN.left - 6, y: y + 4, "text-anchor": "end" }, formatCompact(index * step)));
  }
  for (const [index, anchor] of ["end", "middle", "start"].entries()) {
    const time = endTime - (index * span) / 2;
    chart.append(createShape("text", { x: getX(time), y: HEIGHT - 3, "text-anchor": anchor }, formatTimeOfDay(time)));
  }
  const legend = createElement("div", "legend");
  for (const { label, field, className, bucketField } of allSeries) {
    const commands = samples.map((sample, index) => {
      if (Number.isNaN(sample[field])) return "";
      const point = `${getX(sample.time).toFixed(1)} ${getY(sample[field]).toFixed(1)}`;
      return Number.isFinite(samples[index - 1]?.[field]) ? `L${point}` : `M${point}h0`;
    });
    chart.append(createShape("path", { class: className, d: commands.join("") }));
    const latest = samples.at(-1)?.[field] ?? NaN;
    legend.append(createElement("span", "",
      createElement("i", `swatch ${className}`), `${label} `, createElement("b", className, Number.isNaN(latest) ? "–" : (bucketField && samples.at(-1)?.[bucketField]) || formatCompact(latest))));
  }
  setChildren(id, legend, chart);
}
