// Drives the console of a real local cluster in headless Chromium. KALDEN_BINARY is the kalden
// executable, CHROMIUM overrides the browser on PATH, and SCREENSHOT_DIRECTORY receives screenshots.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";
import { MARKUP, createOverview } from "./mock_overview.js";

/** @import { Browser, Page } from "playwright-core" */
/** @import { ChildProcess } from "node:child_process" */
/** @import { TestContext } from "node:test" */

const binary = process.env.KALDEN_BINARY ?? "kalden";
const directory = mkdtempSync(join(tmpdir(), "kalden-console-"));
const clusterFile = join(directory, "cluster.json");
const environment = { ...process.env, KALDEN_CLUSTER: clusterFile };

/** @type {Browser} */
let browser;
/** @type {ChildProcess} */
let devProcess;
/** @type {{token: string, gateways: {url: string, pid: number}[], nodes: {name: string, pid: number}[]}} */
let cluster;

/** @param {...string} args */
function runKalden(...args) {
  return JSON.parse(execFileSync(binary, [...args, "--json"], { env: environment, encoding: "utf8" }));
}

/**
 * Returns the token, once the gateways have reloaded their credentials.
 * @param {string} name
 * @param {string} role
 */
async function createToken(name, role) {
  const created = runKalden("credential", "create", name, "--roles", role, "--directory", directory);
  await sleep(1100);
  return JSON.parse(readFileSync(created.cluster_file, "utf8")).token;
}

/**
 * Opens the console. A script error, a policy violation or a request to another origin fails the test.
 * @param {TestContext} context
 */
async function openConsole(context) {
  const page = await browser.newPage({ ignoreHTTPSErrors: true, viewport: { width: 1360, height: 900 } });
  page.setDefaultTimeout(60_000);
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => message.text().startsWith("Failed to load resource") || problems.push(message.text()));
  page.on("request", (request) => (request.url().startsWith(cluster.gateways[0].url) && request.method() === "GET") || problems.push(request.url()));
  context.after(async () => {
    await page.close();
    assert.deepEqual(problems, []);
  });
  await page.goto(cluster.gateways[0].url);
  return page;
}

/**
 * @param {Page} page
 * @param {string} token
 */
async function signIn(page, token) {
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} expected
 */
function waitForText(page, selector, expected) {
  return page.locator(selector).filter({ hasText: expected }).first().waitFor();
}

/**
 * @param {Page} page
 * @param {string} identity
 * @param {string} requestKey
 */
async function lookUpRequest(page, identity, requestKey) {
  await page.getByLabel("Client identity").fill(identity);
  await page.getByLabel("Request key").fill(requestKey);
  await page.getByRole("button", { name: "Look up" }).click();
}

/**
 * Also checks that the page does not scroll horizontally.
 * @param {Page} page
 * @param {string} name
 */
async function saveScreenshot(page, name) {
  await page.waitForFunction(() => document.documentElement.scrollWidth <= window.innerWidth);
  if (process.env.SCREENSHOT_DIRECTORY) await page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}.png`), fullPage: true });
}

/** @param {ChildProcess} child */
async function stopProcess(child) {
  if (child.kill()) await once(child, "exit");
}

before(async () => {
  devProcess = spawn(binary, ["dev", "--directory", directory, "--nodes", "6", "--memory-mib", "128"], { stdio: "ignore" });
  while (!existsSync(clusterFile)) {
    assert.equal(devProcess.exitCode, null, "kalden dev ended");
    await sleep(50);
  }
  cluster = JSON.parse(readFileSync(clusterFile, "utf8"));
  browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-gpu", "--disable-quic"],
  });
});

after(async () => {
  await browser?.close();
  await stopProcess(devProcess);
  rmSync(directory, { recursive: true });
});

test("only the role monitor signs in, until its credential is revoked", async (context) => {
  const page = await openConsole(context);
  await saveScreenshot(page, "sign-in");
  const rejections = { "": "needs an Authorization header", wrong: "unknown or revoked", [await createToken("reader", "read")]: 'needs the role "monitor"' };
  for (const [token, expected] of Object.entries(rejections)) {
    await signIn(page, token);
    await waitForText(page, "#sign-in-error", expected);
    assert.equal(await page.locator("#tiles").textContent(), "");
  }
  await signIn(page, await createToken("on-call", "monitor"));
  await waitForText(page, "#health", "Healthy");
  runKalden("credential", "revoke", "on-call", "--directory", directory);
  await waitForText(page, "#sign-in-error", "unknown or revoked");
  assert.equal(await page.locator("#dashboard").isVisible(), false);
});

test("every panel shows a cluster under load", async (context) => {
  runKalden("account", "open", "bank", "--currency", "EUR", "--allow-negative");
  runKalden("account", "open", "alice", "--currency", "EUR");
  const result = runKalden("transfer", "bank", "alice", "1250", "EUR", "--request-key", "invoice-2027-0042");
  const rate = process.env.TRANSFER_RATE ?? "500";
  const benchProcess = spawn(binary, ["bench", "--accounts", "2000", "--namespace", "shop", "--rate", rate, "--duration", "10m"], { env: environment, stdio: "ignore" });
  context.after(() => stopProcess(benchProcess));
  const page = await openConsole(context);
  await signIn(page, await createToken("dashboard", "monitor"));

  await waitForText(page, "#hot-accounts tbody tr:nth-child(-n+3)", "merchant");
  await waitForText(page, "#throughput", /sealed [1-9].*committed [1-9]/);
  await waitForText(page, "#latency", /p50 \d.*p99 \d/);
  await waitForText(page, "#tiles", /6 \/ 6.*Oraclenode-\d.*Placementnode-\d.*Evidence tailnode-\d.*Sealing lag\d/);
  assert.deepEqual(await page.locator(".rack").first().locator(".node").allTextContents(), ["node-1", "node-4"]);

  await lookUpRequest(page, "admin", MARKUP);
  await waitForText(page, "#lookup-result", "<img src=x");
  assert.equal(await page.locator("main img").count(), 0);
  await lookUpRequest(page, "another-client", "invoice-2027-0042");
  await waitForText(page, "#lookup-result", "NOT_FOUND");
  await lookUpRequest(page, "admin", "invoice-2027-0042");
  await waitForText(page, "#lookup-result", `COMMITTEDTransfer ID${result.transfer_id}`);

  await sleep(1000 * Number(process.env.CHART_SECONDS ?? 0));
  await waitForText(page, "#oldest-lock", /Primary[0-9a-f]{32}Primary's range\d+, led by node-\d/);
  await saveScreenshot(page, "console");
});

test("1,000 nodes are usable, and markup stays text", async (context) => {
  const page = await openConsole(context);
  let step = 0;
  await page.route("**/v1/overview", (route) => route.fulfill({ json: createOverview(++step) }));
  await signIn(page, "mock");
  await waitForText(page, "#throughput", "sealed 300KThis gateway: committed 100Kfailed 3K");
  await waitForText(page, "#latency", "p50 7.5p99 25");
  await waitForText(page, "#health", "Ranges unavailable");
  await waitForText(page, "#under-replicated-ranges", "20 of 3,000 listed");
  assert.equal(await page.locator(".rack .node").count(), 1000);
  assert.equal(await page.locator(".rack .node.down").count(), 10);
  for (const selector of ["#nodes", "#hot-accounts", "#oldest-lock"]) await waitForText(page, selector, MARKUP);
  assert.equal(await page.locator("main img").count(), 0);
  await saveScreenshot(page, "1000-nodes");

  const getListedNames = () => page.locator("#nodes td:first-child").allTextContents();
  await page.locator('[data-name="node-10"]').click();
  assert.deepEqual(await getListedNames(), ["node-10"]);
  await page.getByLabel("Filter nodes").fill("Draining");
  assert.deepEqual((await getListedNames()).sort(), ["node-211", "node-422", "node-633", "node-844"]);
  await page.emulateMedia({ colorScheme: "dark" });
  await saveScreenshot(page, "1000-nodes-dark");
  await page.setViewportSize({ width: 420, height: 900 });
  await saveScreenshot(page, "1000-nodes-narrow");
});

test("failing transfers are not healthy, although every range is", async (context) => {
  const page = await openConsole(context);
  let step = 0;
  await page.route("**/v1/overview", async (route) => {
    const { status } = await (await route.fetch()).json();
    await route.fulfill({ json: { ...createOverview(++step), status } });
  });
  await signIn(page, cluster.token);
  await waitForText(page, "#health", "Transfers failing");
});

test("another gateway that refuses transfers is shown", async (context) => {
  const page = await openConsole(context);
  await signIn(page, cluster.token);
  const rootKeyFlag = `--root-key=${join(directory, "operator", "evidence-root.key")}`;
  const rotation = runKalden("evidence", "rotate-key", join(directory, "gateways", "gateway-2", "signing.key"), rootKeyFlag);
  const firstGatewayFile = join(directory, "first-gateway.json");
  writeFileSync(firstGatewayFile, JSON.stringify({ ...cluster, gateways: cluster.gateways.slice(0, 1) }), { mode: 0o600 });
  runKalden("evidence", "revoke-key", rotation.previous_key_id, rootKeyFlag, "--cluster", firstGatewayFile);
  await waitForText(page, "#health", "Gateway not ready");
  await waitForText(page, "#tiles", "gateway-2: the gateway's signing key");
  await saveScreenshot(page, "gateway-not-ready");
  process.kill(cluster.gateways[1].pid, "SIGKILL");
  await waitForText(page, "#health", "Healthy");
});

test("failed nodes, placement and gateway are shown", async (context) => {
  const page = await openConsole(context);
  await signIn(page, cluster.token);
  await waitForText(page, "#health", "Healthy");
  /** @type {(name: string) => void} */
  const killNode = (name) => cluster.nodes.filter((node) => node.name === name).forEach((node) => process.kill(node.pid, "SIGKILL"));

  // Placement has five voters, so it survives the loss of two nodes.
  const [first, second, third] = runKalden("range", "show", "--account", "alice").replicas;
  killNode(first);
  await waitForText(page, "#under-replicated-ranges", `${first} ✕`);
  await waitForText(page, "#health", "Degraded");
  killNode(second);
  await waitForText(page, "#unavailable-ranges", `${first} ✕${second} ✕${third}`);
  await waitForText(page, "#tiles", "4 / 6");
  await saveScreenshot(page, "unavailable");

  cluster.nodes.filter(({ name }) => ![first, second, third].includes(name)).forEach(({ name }) => killNode(name));
  await waitForText(page, "#nodes", "placement did not answer");
  await waitForText(page, "#tiles", "OracleNo leader");
  await saveScreenshot(page, "no-placement");

  process.kill(cluster.gateways[0].pid, "SIGKILL");
  await waitForText(page, "#banner", "out of date");
  assert.equal(await page.locator("#health").isVisible(), false);
});
