// Sign-in and polling. The token stays in this module's memory.

import { CallError, abortCalls, checkGateway, getOverview, getStatus } from "./api.js";
import { renderChart } from "./chart.js";
import { renderDiagnosis, renderSilentGateway } from "./diagnosis.js";
import { getElement, getInput } from "./elements.js";
import { convertToMilliseconds, formatTimeOfDay } from "./format.js";
import { setIdentities, startLookupForm } from "./lookup.js";
import { renderPanels, renderTiles } from "./panels.js";
import { discardResults } from "./results.js";
import { computeSample } from "./samples.js";
import { startTrialBalanceForm } from "./trial_balance.js";

/** @import { ClusterStatus, Overview } from "./api.js" */
/** @import { Sample } from "./samples.js" */

/**
 * failedPolls names the polls whose latest call failed.
 * @typedef {{token: string, status: ClusterStatus, overview: Overview, samples: Sample[], failedPolls: Set<string>}} Session
 */

// The cluster takes up to 2.4 s to notice a failure, and the page shows it within 3 s.
const STATUS_INTERVAL_MS = 300;
const OVERVIEW_INTERVAL_MS = 2000;
const HISTORY_MS = 600_000;

/** @type {Session | undefined} */
let session;

function renderStatus() {
  if (!session) return;
  const { status, overview, failedPolls } = session;
  const isSilent = failedPolls.has("gateway") || failedPolls.has("status");
  if (isSilent) renderSilentGateway(overview.gateway, overview.gateways);
  else renderDiagnosis(status.diagnosis);
  renderTiles(status);
  getElement("dashboard").classList.toggle("stale", isSilent);
  const time = formatTimeOfDay(convertToMilliseconds(overview.gateway_time));
  getElement("source").textContent = `${overview.gateway} · ${failedPolls.size > 0 ? "not updated since " : ""}${time} UTC`;
}

function renderOverview() {
  if (!session) return;
  const { overview, samples } = session;
  renderPanels(overview, getInput("node-filter").value, getInput("all-nodes").checked);
  setIdentities(overview.identities);
  renderChart("throughput", samples, [
    { label: "Cluster: sealed", field: "sealedRate", className: "accent" },
    { label: "This gateway: committed", field: "committedRate", className: "secondary" },
    { label: "told to retry", field: "retryRate", className: "warning" },
  ]);
  renderChart("latency", samples, [
    { label: "p50", field: "p50", className: "accent", bucketField: "p50Bucket" },
    { label: "p99", field: "p99", className: "warning", bucketField: "p99Bucket" },
  ]);
}

/** @param {string} signInError */
function showView(signInError) {
  getElement("sign-in-error").textContent = signInError;
  getElement("sign-in-progress").hidden = true;
  getElement("sign-in").hidden = Boolean(session);
  for (const id of ["dashboard", "source", "sign-out"]) getElement(id).hidden = !session;
  renderStatus();
  renderOverview();
}

/**
 * Discards the token and all that was read with it. It needs no answer from the gateway.
 * @param {string} signInError
 */
function signOut(signInError) {
  session = undefined;
  abortCalls();
  discardResults();
  for (const id of ["identity", "lookup-value", "trial-balance-date"]) getInput(id).value = "";
  for (const element of document.querySelectorAll("[data-output]")) element.replaceChildren();
  showView(signInError);
}

/**
 * Returns an empty string unless the credential is the cause of error.
 * @param {unknown} error
 */
function explainRejection(error) {
  const httpStatus = error instanceof CallError ? error.httpStatus : 0;
  if (error instanceof CallError && httpStatus === 403) return `The console needs the role monitor, without read prefixes. The gateway reports: ${error.detail}`;
  return httpStatus === 401 ? "The credential is missing, unknown or revoked." : "";
}

/**
 * Repeats poll until polled is no longer the session.
 * @param {Session} polled
 * @param {string} name
 * @param {number} intervalMs From the end of one call to the start of the next.
 * @param {() => Promise<void>} poll
 */
async function repeatPoll(polled, name, intervalMs, poll) {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
    if (session !== polled) return;
    try {
      await poll();
      polled.failedPolls.delete(name);
    } catch (error) {
      polled.failedPolls.add(name);
      if (session === polled && explainRejection(error)) signOut(explainRejection(error));
    }
    renderStatus();
  }
}

/**
 * A status can take seconds while nodes are down, so a separate, short call detects a silent gateway.
 * @param {Session} polled
 */
function startPolls(polled) {
  void repeatPoll(polled, "gateway", STATUS_INTERVAL_MS, checkGateway);
  void repeatPoll(polled, "status", STATUS_INTERVAL_MS, async () => {
    polled.status = await getStatus(polled.token);
  });
  void repeatPoll(polled, "overview", OVERVIEW_INTERVAL_MS, async () => {
    const overview = await getOverview(polled.token);
    const sample = computeSample(polled.overview, overview);
    polled.samples = [...polled.samples.filter(({ time }) => time > sample.time - HISTORY_MS), sample];
    polled.overview = overview;
    renderOverview();
  });
}

getElement("sign-in").addEventListener("submit", async (event) => {
  event.preventDefault();
  const token = getInput("token").value.trim();
  getInput("token").value = "";
  if (!/^[ -~]*$/.test(token)) {
    showView("A token has only ASCII characters. Copy it again.");
    return;
  }
  getElement("sign-in-progress").hidden = false;
  try {
    const overview = await getOverview(token);
    session = { token, status: overview.status, overview, samples: [], failedPolls: new Set() };
    startPolls(session);
    showView("");
  } catch (error) {
    showView(explainRejection(error) || "This gateway cannot answer. Try again, or open the console of another gateway.");
  }
});

getElement("sign-out").addEventListener("click", () => signOut(""));

getElement("racks").addEventListener("click", (event) => {
  const { name } = /** @type {HTMLElement} */ (event.target).dataset;
  const filter = getInput("node-filter");
  filter.value = name && name !== filter.value ? name : "";
  renderOverview();
});
getElement("node-filter").addEventListener("input", renderOverview);
getElement("all-nodes").addEventListener("change", renderOverview);
window.addEventListener("resize", renderOverview);
const getToken = () => session?.token ?? "";
startLookupForm(getToken);
startTrialBalanceForm(getToken);
