// Sign-in, polling and the forms. The token stays in this module's memory.

import { CredentialError, getOverview, lookUpRequest } from "./api.js";
import { renderChart } from "./chart.js";
import { createElement, createNote, getElement, getInput, setChildren } from "./elements.js";
import { convertToMilliseconds, formatTimeOfDay } from "./format.js";
import { createResultDescription, renderPanels } from "./panels.js";
import { computeSample } from "./samples.js";

/** @import { Overview } from "./api.js" */
/** @import { Sample } from "./samples.js" */

const POLL_INTERVAL_MS = 2000;
const HISTORY_MS = 600_000;

/** @type {{token: string, overview: Overview, samples: Sample[]} | undefined} */
let session;
let lookupCount = 0;

/** @param {unknown} error */
function getMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

function renderDashboard() {
  if (!session) return;
  const { overview, samples } = session;
  getElement("source").textContent = `${overview.gateway} · ${formatTimeOfDay(convertToMilliseconds(overview.gateway_time))} UTC`;
  renderPanels(overview, getInput("node-filter").value, samples.at(-1)?.failedRate ?? NaN);
  renderChart("throughput", samples, [
    { label: "Cluster: sealed", field: "sealedRate", className: "accent" },
    { label: "This gateway: committed", field: "committedRate", className: "secondary" },
    { label: "failed", field: "failedRate", className: "critical" },
  ]);
  renderChart("latency", samples, [
    { label: "p50", field: "p50", className: "accent" },
    { label: "p99", field: "p99", className: "warning" },
  ]);
}

/** @param {string} problem Why the dashboard is out of date, or empty. */
function setStaleness(problem) {
  getElement("banner").textContent = problem;
  getElement("banner").hidden = !problem;
  getElement("health").hidden = Boolean(problem);
  getElement("dashboard").classList.toggle("stale", Boolean(problem));
}

/** @param {string} signInError */
function showView(signInError) {
  setStaleness("");
  getElement("sign-in-error").textContent = signInError;
  getElement("sign-in").hidden = Boolean(session);
  for (const id of ["dashboard", "health", "source", "sign-out"]) getElement(id).hidden = !session;
  setChildren("lookup-result");
  renderDashboard();
}

/**
 * Polls until polled is no longer the session.
 * @param {NonNullable<typeof session>} polled
 */
async function pollOverview(polled) {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    if (session !== polled) return;
    try {
      const overview = await getOverview(polled.token);
      if (session !== polled) return;
      const sample = computeSample(polled.overview, overview);
      polled.samples = [...polled.samples.filter(({ time }) => time > sample.time - HISTORY_MS), sample];
      polled.overview = overview;
      setStaleness("");
      renderDashboard();
    } catch (error) {
      if (session !== polled) return;
      if (error instanceof CredentialError) {
        session = undefined;
        showView(error.message);
        return;
      }
      setStaleness(`The gateway does not answer, so this page is out of date: ${getMessage(error)}`);
    }
  }
}

getElement("sign-in").addEventListener("submit", async (event) => {
  event.preventDefault();
  const token = getInput("token").value.trim();
  getInput("token").value = "";
  try {
    session = { token, overview: await getOverview(token), samples: [] };
    showView("");
    void pollOverview(session);
  } catch (error) {
    showView(getMessage(error));
  }
});

getElement("sign-out").addEventListener("click", () => location.reload());

getElement("lookup").addEventListener("submit", async (event) => {
  event.preventDefault();
  const lookupNumber = ++lookupCount;
  setChildren("lookup-result", createNote("Looking up…"));
  const content = await lookUpRequest(session?.token ?? "", getInput("identity").value.trim(), getInput("request-key").value.trim())
    .then(createResultDescription, (error) => createElement("p", "critical", getMessage(error)));
  if (lookupNumber === lookupCount) setChildren("lookup-result", content);
});

getElement("racks").addEventListener("click", (event) => {
  const { name } = /** @type {HTMLElement} */ (event.target).dataset;
  const filter = getInput("node-filter");
  filter.value = name && name !== filter.value ? name : "";
  renderDashboard();
});
getElement("node-filter").addEventListener("input", renderDashboard);
window.addEventListener("resize", renderDashboard);
