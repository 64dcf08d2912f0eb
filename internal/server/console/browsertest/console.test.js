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
/** @import { NodeInfo } from "../static/api.js" */
/** @import { ChildProcess } from "node:child_process" */
/** @import { TestContext } from "node:test" */

const binary = process.env.KALDEN_BINARY ?? "kalden";
const directory = mkdtempSync(join(tmpdir(), "kalden-console-"));
const clusterFile = join(directory, "cluster.json");
const environment = { ...process.env, KALDEN_CLUSTER: clusterFile };
const TIMEOUT_MS = 60_000;
// A failure that is not shown after MOVE_CHECK_DELAY_MS is injected again, up to MAX_MOVE_COUNT times, if its range has other voters by then.
const MOVE_CHECK_DELAY_MS = 4000;
const MAX_MOVE_COUNT = 3;
const DESKTOP_VIEWPORT = { width: 1360, height: 900 };
const PHONE_VIEWPORT = { width: 320, height: 640 };

/** @type {Browser} */
let browser;
/** @type {ChildProcess} */
let devProcess;
/** @type {{token: string, gateways: {name: string, url: string, pid: number}[], nodes: {name: string, pid: number}[]}} */
let cluster;

/** @param {...string} args */
function runKalden(...args) {
  return JSON.parse(execFileSync(binary, [...args, "--json"], { env: environment, encoding: "utf8" }));
}

/**
 * Returns the token, once the gateways have reloaded their credentials.
 * @param {string} name
 * @param {string} roles
 */
async function createToken(name, roles) {
  const created = runKalden("credential", "create", name, "--roles", roles, "--directory", directory);
  await sleep(1100);
  return JSON.parse(readFileSync(created.cluster_file, "utf8")).token;
}

/**
 * Opens the console. A script error, a policy violation or a request to another origin fails the test.
 * @param {TestContext} context
 */
async function openConsole(context) {
  const page = await browser.newPage({ ignoreHTTPSErrors: true, viewport: DESKTOP_VIEWPORT });
  page.setDefaultTimeout(TIMEOUT_MS);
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
 * @param {string} kind
 * @param {string} value
 * @param {string} [identity]
 */
async function lookUp(page, kind, value, identity) {
  await page.getByLabel("Kind").selectOption({ label: kind });
  if (identity) await page.getByLabel("Client identity").fill(identity);
  await page.getByLabel("Key or ID").fill(value);
  await page.getByRole("button", { name: "Look up" }).click();
}

/**
 * @param {Page} page
 * @param {string} kind
 * @param {string} value
 * @param {string} expected A regular expression.
 */
async function checkLookup(page, kind, value, expected) {
  await lookUp(page, kind, value, kind === "Request key" ? "admin" : undefined);
  await waitForText(page, "#lookup-result", new RegExp(expected));
}

/**
 * Saves the page at two widths, and checks that at neither any element reaches beyond the screen or its panel.
 * @param {Page} page
 * @param {string} name
 */
async function saveScreenshot(page, name) {
  for (const [suffix, viewport] of Object.entries({ "-phone": PHONE_VIEWPORT, "": DESKTOP_VIEWPORT })) {
    await page.setViewportSize(viewport);
    await page.waitForFunction(() => [document.documentElement, ...document.querySelectorAll(".panel")].every((element) => element.scrollWidth <= element.clientWidth));
    if (process.env.SCREENSHOT_DIRECTORY) await page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}${suffix}.png`), fullPage: true });
  }
}

/**
 * @param {NodeJS.Signals} signal
 * @param {string[]} names Of nodes and gateways.
 */
function sendSignal(signal, names) {
  for (const { name, pid } of [...cluster.nodes, ...cluster.gateways]) if (names.includes(name)) process.kill(pid, signal);
}

/**
 * Waits until all ranges have their three replicas again.
 * @param {Page} page
 */
async function waitUntilHealthy(page) {
  await waitForText(page, "#money", /^Money/);
  await page.waitForFunction(() => !/down|Unavailable|Under-replicated|not answer|no answer|Not ready/.test(document.getElementById("problems")?.textContent ?? ""));
}

/**
 * The command may ask another gateway than the page, which notices a failure at another time.
 * @param {RegExp} expected
 */
function waitForStatusOutput(expected) {
  const deadline = performance.now() + TIMEOUT_MS;
  let output = "";
  while (!expected.test(output) && performance.now() < deadline) output = execFileSync(binary, ["status", "--timeout", "30s"], { env: environment, encoding: "utf8" });
  assert.match(output, expected);
}

/**
 * Pauses the processes with names, or else a majority of the range that selector names. Then waits until the first
 * screen matches expected, reports how long that took, calls inspect, and resumes them.
 * @param {TestContext} context
 * @param {Page} page
 * @param {{title: string, names?: string[], selector?: string[], expected: RegExp, inspect?: (names: string[]) => Promise<unknown>}} failure
 * @returns {Promise<void>}
 */
async function checkFailure(context, page, failure, remainingMoveCount = MAX_MOVE_COUNT) {
  const { title, selector, expected, inspect } = failure;
  await waitUntilHealthy(page);
  /** @type {() => string[]} */
  const listVoters = () => (selector ? runKalden("range", "show", ...selector).replicas : []);
  const voters = listVoters();
  const names = failure.names ?? voters.slice(0, Math.floor(voters.length / 2) + 1);
  const startTime = performance.now();
  sendSignal("SIGSTOP", names);
  try {
    let hasMoved = false;
    for (let text = ""; !hasMoved && !expected.test((text = await page.locator("#diagnosis").innerText())); await sleep(50)) {
      const elapsedMs = performance.now() - startTime;
      assert.ok(elapsedMs < TIMEOUT_MS, `title=${title} with names=${names} paused has diagnosis=${text}, expected ${expected}`);
      // Placement replaces the hot nodes that an earlier step has paused for 5 s, so names may no longer be a majority.
      hasMoved = remainingMoveCount > 0 && elapsedMs > MOVE_CHECK_DELAY_MS && String(listVoters()) !== String(voters);
    }
    if (!hasMoved) {
      context.diagnostic(`${title}: shown after ${Math.round(performance.now() - startTime)} ms`);
      if (!names.includes(cluster.gateways[0].name)) waitForStatusOutput(expected);
      await inspect?.(names);
      return await saveScreenshot(page, title.replaceAll(" ", "-"));
    }
  } finally {
    sendSignal("SIGCONT", names);
  }
  context.diagnostic(`${title}: the range has moved from voters=${voters}`);
  return checkFailure(context, page, failure, remainingMoveCount - 1);
}

/** @param {ChildProcess} child */
async function stopProcess(child) {
  if (child.kill()) await once(child, "exit");
}

before(async () => {
  devProcess = spawn(binary, ["dev", "--directory", directory, "--nodes", "9", "--memory-mib", "128"], { stdio: "ignore" });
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
  const rejections = { "": "is missing", "é€": "only ASCII", wrong: "unknown or revoked", [await createToken("reader", "read")]: 'needs the role "monitor"' };
  for (const [token, expected] of Object.entries(rejections)) {
    await signIn(page, token);
    await waitForText(page, "#sign-in-error", expected);
    assert.equal(await page.locator("#tiles").textContent(), "");
  }
  await signIn(page, await createToken("on-call", "monitor"));
  await waitForText(page, "#money", "Money can move");
  await lookUp(page, "Account", "alice");
  await waitForText(page, "#lookup-result", "Ask for one with the roles monitor and read.");
  runKalden("credential", "revoke", "on-call", "--directory", directory);
  await waitForText(page, "#sign-in-error", "unknown or revoked");
  assert.equal(await page.locator("#dashboard").isVisible(), false);
});

test("support staff look up a request key, a transfer and an account", async (context) => {
  // A JavaScript number would round the amount, and a colon also separates a verb in a path.
  const [amount, account] = ["9007199254740993", "customer:alice"];
  runKalden("account", "open", "bank", "--currency", "EUR", "--allow-negative");
  runKalden("account", "open", account, "--currency", "EUR", "--overdraft-limit", "500");
  const { transfer_id: transferID } = runKalden("transfer", "bank", account, amount, "EUR", "--request-key", "invoice-42/+=", "--reference", MARKUP);
  const page = await openConsole(context);
  await signIn(page, await createToken("support", "monitor,read"));

  /** @type {[kind: string, value: string, expected: string, identity?: string][]} */
  const misses = [
    ["Request key", MARKUP, `“${MARKUP}” is not a valid request key`, "admin"],
    ["Request key", "invoice-42/+=", "not a valid client identity", MARKUP],
    ["Transfer or hold ID", "1.79922E+18", "not a valid transfer or hold ID"],
    ["Transfer or hold ID", "1799224100205000000", "No record has the ID 1799224100205000000, under any identity. A spreadsheet"],
    ["Account", "..", "not a valid account ID"],
    ["Account", "Bank", "No account has the ID “Bank”"],
    ["Request key", "invoice-42/+=", 'identity="another-client" has no outcome for request_key="invoice-42/+="', "another-client"],
  ];
  for (const [kind, value, expected, identity] of misses) {
    await lookUp(page, kind, value, identity);
    await waitForText(page, "#lookup-result", expected);
  }
  await saveScreenshot(page, "not-found");
  assert.deepEqual(await page.locator("#identities option").allTextContents(), ["admin"]);

  await lookUp(page, "Request key", " invoice-42/+= ", "admin");
  await waitForText(page, "#lookup-result", "COMMITTED The request has taken effect.");
  await page.getByRole("button", { name: transferID }).click();
  await waitForText(page, "#lookup-result", /^Transfer ID/);
  await waitForText(page, "#lookup-result", `Reference${MARKUP}`);
  await waitForText(page, "#lookup-result tbody", `bank${account}9,007,199,254,740,993 EUR`);
  assert.equal(await page.locator("main img").count(), 0);
  await saveScreenshot(page, "transfer");
  await page.getByRole("button", { name: account }).click();
  await waitForText(page, "#lookup-result", /Balance9,007,199,254,740,993 EUR.*May be negativeby up to 500.*The newest 1 of 1 entries/);
  await saveScreenshot(page, "account");
});

test("a hold, a refusal and a reversal are explained", async (context) => {
  runKalden("account", "open", "card", "--currency", "EUR", "--overdraft-limit", "1000");
  runKalden("account", "open", "hotel", "--currency", "EUR");
  const { transfer_id: holdID } = runKalden("hold", "create", "card", "hotel", "900", "EUR", "--expires-in", "1h", "--request-key", "booking");
  const { transfer_id: captureID } = runKalden("hold", "capture", holdID, "--amount", "200", "--final-capture=false", "--request-key", "first-night");
  assert.throws(() => runKalden("transfer", "card", "hotel", "500", "EUR", "--request-key", "dinner"), /INSUFFICIENT_FUNDS/);
  const { transfer_id: reversalID } = runKalden("transfer", "reverse", captureID);
  runKalden("account", "update", "card", "--status", "debits_frozen", "--request-key", "freeze");
  const page = await openConsole(context);
  await signIn(page, cluster.token);

  await checkLookup(page, "Request key", "dinner", "REFUSED.*ReasonINSUFFICIENT_FUNDS");
  await checkLookup(page, "Account", "card", `StatusDEBITS_FROZEN.*Balance0 EUR.*Held700 EUR.*Available300 EUR.*${reversalID}reversal.*${captureID}reversed capture`);
  await saveScreenshot(page, "frozen-account");
  await checkLookup(page, "Request key", "booking", "COMMITTED.*HoldPENDING.*Captured200 EURStill held700 EUR.*cardhotel900 EUR");
  await saveScreenshot(page, "hold");
  await checkLookup(page, "Request key", "first-night", `COMMITTED.*StateREVERSED.*Newest reversal${reversalID}.*Capture of hold${holdID}`);
  await saveScreenshot(page, "reversed-capture");
  await page.getByRole("button", { name: reversalID }).click();
  await waitForText(page, "#lookup-result", new RegExp(`^Transfer ID${reversalID}Reversal of${captureID}`));
  await checkLookup(page, "Request key", "freeze", "updated an account, so it moved no money");
  const { transfer_id: depositID } = runKalden("transfer", "hotel", "card", "100", "EUR", "--force");
  runKalden("transfer", "reverse", depositID, "--amounts", "30", "--force");
  runKalden("account", "update", "card", "--blocked-amount", "50", "--overdraft-limit", "0");
  await checkLookup(page, "Transfer or hold ID", depositID, "StatePARTLY REVERSED.*hotelcard100 EUR30 EUR70 EUR");
  await checkLookup(page, "Account", "card", `Blocked50 EUR.*Available-680 EUR.*${depositID}partly reversed transfer`);
  runKalden("hold", "void", holdID);
  await checkLookup(page, "Transfer or hold ID", holdID, "^HoldVOIDED.*Captured200 EURStill held0 EUR");

  await page.route("**/v1/transfers/*", (route) => route.fulfill({ status: 503 }));
  await checkLookup(page, "Request key", "first-night", "COMMITTED.*It is unknown whether this was later reversed");
  await checkLookup(page, "Transfer or hold ID", captureID, "^The cluster did not answer");
});

test("a partial reversal, an updated hold and a blocked amount are shown as they are now", async (context) => {
  runKalden("account", "open", "buyer", "--currency", "EUR", "--allow-negative");
  for (const id of ["seller", "fees"]) runKalden("account", "open", id, "--currency", "EUR");
  const { transfer_id: saleID } = runKalden("transfer", "buyer", "seller", "100", "EUR", "--posting", "seller,fees,5,EUR", "--external-id", "sale-1");
  // This cancels the net amount of the seller's entry, but not the transfer.
  const { transfer_id: firstID } = runKalden("transfer", "reverse", saleID, "--amounts", "95,0");
  const { transfer_id: holdID } = runKalden("hold", "create", "buyer", "seller", "400", "EUR", "--expires-in", "1h", "--external-id", "fuel-1");
  runKalden("hold", "update", holdID, "--amount", "650");
  assert.throws(() => runKalden("account", "update", "buyer", "--blocked-amount", "70"), /BLOCKED_AMOUNT_WITH_OVERDRAFT/);
  runKalden("account", "update", "fees", "--blocked-amount", "80");
  const page = await openConsole(context);
  await signIn(page, cluster.token);

  await checkLookup(page, "Account", "seller", `${saleID}partly reversed transfer`);
  await checkLookup(page, "Transfer or hold ID", saleID, "^StatePARTLY REVERSED.*External IDsale-1.*buyerseller100 EUR95 EUR5 EURsellerfees5 EUR0 EUR5 EUR");
  await saveScreenshot(page, "partial-reversal");
  await checkLookup(page, "Transfer or hold ID", holdID, "^HoldPENDING.*Amount650 EUR.*Still held650 EUR.*External IDfuel-1");
  await checkLookup(page, "Account", "buyer", "Held650 EUR.*Availableno limit");
  await checkLookup(page, "Account", "fees", "Blocked80 EUR, which credits fill.*Available-75 EUR");
  const { transfer_id: secondID } = runKalden("transfer", "reverse", saleID, "--force");
  await checkLookup(page, "Transfer or hold ID", saleID, `^StateREVERSED.*Newest reversal${secondID}.*buyerseller100 EUR100 EUR0 EUR`);
  await checkLookup(page, "Transfer or hold ID", secondID, `Previous reversal${firstID}`);
});

test("support staff search by owner, status and external ID, and list pending holds", async (context) => {
  runKalden("account", "open", "vault:usd", "--currency", "USD", "--allow-negative");
  const accountIDs = Array.from({ length: 21 }, (_, index) => `wallet:${index + 10}`);
  for (const id of accountIDs) runKalden("account", "open", id, "--currency", "USD", "--owner-id", "family:7");
  const externalID = " <img src=x> &+#ü";
  const [firstID, secondID] = ["900", "9007199254740993"].map((amount) => runKalden("transfer", "vault:usd", "wallet:10", amount, "USD", "--external-id", externalID).transfer_id);
  runKalden("transfer", "reverse", firstID, "--amounts", "400");
  const [voidedID, holdID] = ["50", "300"].map((amount) => runKalden("hold", "create", "wallet:10", "wallet:11", amount, "USD", "--expires-in", "1h").transfer_id);
  runKalden("hold", "void", voidedID);
  runKalden("hold", "capture", holdID, "--amount", "100", "--final-capture=false");
  runKalden("hold", "update", holdID, "--amount", "350");
  runKalden("account", "update", "wallet:11", "--status", "frozen", "--blocked-amount", "30");
  const page = await openConsole(context);
  await signIn(page, cluster.token);

  await checkLookup(page, "Accounts of an owner", "family:7", "^As of.*wallet:10OPEN.*wallet:29OPEN[^:]*Showing the first 20");
  await saveScreenshot(page, "owner");
  await page.route("**/v1/accounts?*", (route) => route.fulfill({ status: 503 }), { times: 1 });
  await page.getByRole("button", { name: "Show more" }).click();
  await waitForText(page, "#lookup-result", /Showing the first 20.*says nothing about the remaining rows/);
  await page.getByRole("button", { name: "Show more" }).click();
  await waitForText(page, "#lookup-result", /21 in total\.$/);
  assert.deepEqual(await page.locator("#lookup-result td:first-child").allTextContents(), accountIDs);

  await page.getByLabel("Kind").selectOption({ label: "Accounts by status" });
  await page.getByRole("button", { name: "Look up" }).click();
  await waitForText(page, "#lookup-result", /Availablewallet:11FROZEN100 USD0 USD30 USD70 USD1 in total/);

  await checkLookup(page, "External ID", externalID, `${firstID}partly reversed transfervault:usd → wallet:10: 900 USD.*${secondID}transfer.*9,007,199,254,740,993 USD2 in total`);
  await saveScreenshot(page, "external-id");
  await checkLookup(page, "External ID", externalID.trim(), "No transfer or capture has the external ID “<img src=x>");
  await checkLookup(page, "External ID", "x".repeat(36), "not a valid external ID: expected 1 to 35 characters");

  await checkLookup(page, "Account", "wallet:10", "Held250 USD");
  await page.getByRole("button", { name: "pending holds" }).click();
  await waitForText(page, "#lookup-result", new RegExp(`reserve 250 USD.*Still held${holdID}wallet:11.*350 USD250 USD1 in total`));
  await saveScreenshot(page, "pending-holds");
  await checkLookup(page, "Pending holds of an account", "nobody", "^No account has the ID “nobody”");
});

test("the trial balance sums each currency, at present and at the end of a day", async (context) => {
  runKalden("account", "open", "reserve", "--currency", "JPY", "--allow-negative");
  runKalden("account", "open", "loan:1", "--currency", "JPY");
  const maxAmount = String(2n ** 63n - 1n);
  for (const [debit, credit, amount] of [["reserve", "loan:1", maxAmount], ["loan:1", "reserve", maxAmount], ["reserve", "loan:1", "7"]]) runKalden("transfer", debit, credit, amount, "JPY");
  const page = await openConsole(context);
  await signIn(page, cluster.token);
  /** @type {(date: string, expected: string | RegExp) => Promise<void>} */
  const checkDate = async (date, expected) => {
    await page.getByLabel("end of this day").fill(date);
    await page.getByRole("button", { name: "Sum postings" }).click();
    await waitForText(page, "#trial-balance-result", expected);
  };

  await checkDate("", /^As of/);
  const [larger, smaller, sum] = ["9,223,372,036,854,775,814", "9,223,372,036,854,775,807", "18,446,744,073,709,551,621"];
  assert.deepEqual(await page.locator("#trial-balance-result tr").filter({ hasText: "JPY" }).locator("td").allTextContents(),
    ["JPY", "(no class)", larger, smaller, "-7", "JPY", "loan", smaller, larger, "7", "JPY", "All classes", sum, sum, "0"]);
  await saveScreenshot(page, "trial-balance");
  await checkDate("2020-02-29", "As of 2020-02-29 23:59:59.999 UTC.No posting had committed by then.");
  await checkDate("2200-01-01", "The day 2200-01-01 has not ended in UTC.");
  await page.route("**/v1/trial-balance?*", (route) => route.fulfill({ status: 400, json: { message: MARKUP } }));
  await checkDate("", `The gateway has rejected the call: ${MARKUP}`);
});

test("other records, imported times, spaces and credited holds are not misreported", async (context) => {
  runKalden("account", "open", "legacy", "--currency", "EUR", "--allow-negative");
  runKalden("account", "open", "merchant", "--currency", "EUR");
  const { transfer_id: importedID } = runKalden("transfer", "legacy", "merchant", "5", "EUR", "--original-time", "2019-03-01T10:00:00Z", "--external-id", "a   b");
  runKalden("hold", "create", "legacy", "merchant", "5", "EUR", "--expires-in", "1h");
  const { transfer_id: freezeID } = runKalden("account", "update", "merchant", "--status", "debits_frozen");
  const page = await openConsole(context);
  const limited = runKalden("credential", "create", "limited", "--roles", "monitor,read", "--read-prefixes", "merchant", "--directory", directory);
  await sleep(1100);
  await signIn(page, JSON.parse(readFileSync(limited.cluster_file, "utf8")).token);
  await waitForText(page, "#sign-in-error", "is limited to some accounts");
  await signIn(page, cluster.token);

  await checkLookup(page, "Transfer or hold ID", importedID, "Original time2019-03-01 10:00:00");
  assert.match(await page.locator("#lookup-result").innerText(), /a {3}b/);
  await checkLookup(page, "Transfer or hold ID", freezeID, `^Record ID${freezeID}.*Posted byadminThis record moved no money`);
  await checkLookup(page, "Pending holds of an account", "merchant", "No pending hold debits the account “merchant”. Holds that credit it are not searched");
  await page.getByLabel("end of this day").fill("2000-12-31");
  await page.getByRole("button", { name: "Sum postings" }).click();
  await waitForText(page, "#trial-balance-result", "timestamps start after 2000-12-31");
});

test("a long list keeps the focus, and a clicked row opens in view", async (context) => {
  const page = await openConsole(context);
  await page.setViewportSize(PHONE_VIEWPORT);
  await signIn(page, cluster.token);
  const accounts = Array.from({ length: 20 }, () => ({ id: "bank", status: "OPEN", currency: "EUR", balance: "0", held: "0", blocked_amount: "0", available: "0" }));
  await page.route("**/v1/accounts?*", (route) => route.fulfill({ json: { accounts, next_page_token: "next", timestamp: "1" } }));
  await checkLookup(page, "Accounts of an owner", "anyone", "Showing the first 20");
  await page.getByRole("button", { name: "Show more" }).press("Enter");
  await waitForText(page, "#lookup-result", "Showing the first 40");
  assert.equal(await page.locator(":focus").textContent(), "Show more");
  await page.getByRole("button", { name: "bank" }).last().click();
  await waitForText(page, "#lookup-result", /^Accountbank/);
  await page.waitForFunction(() => {
    const top = document.getElementById("lookup-result")?.getBoundingClientRect().top ?? -1;
    return top >= 0 && top < window.innerHeight;
  });
});

test("a slow sign-in shows its progress, and an unknown range count is not 0", async (context) => {
  const page = await openConsole(context);
  const overview = createOverview(1);
  Object.assign(overview.status, { range_count: 0, unavailable_range_count: 3, is_partial: true });
  await page.route("**/v1/status", (route) => route.fulfill({ json: overview.status }));
  await page.route("**/v1/overview", (route) => route.fulfill({ json: overview }));
  await page.route("**/v1/overview", (route) => page.getByText("Waiting for the gateway").waitFor().then(() => route.fallback()), { times: 1 });
  await signIn(page, cluster.token);
  await waitForText(page, "#tiles", "Unavailable ranges≥ 3of an unknown number");
});

test("an index that is behind or silent never reads as an empty result", async (context) => {
  const page = await openConsole(context);
  await signIn(page, cluster.token);
  await checkLookup(page, "Accounts of an owner", "nobody", "No account was opened with the owner ID “nobody”");
  await page.route(/allow_stale=false/, (route) => route.fulfill({ status: 503 }));
  await checkLookup(page, "Accounts of an owner", "nobody", "^The search index is behind. This is the state of .*Nothing matched at that time");
  await checkLookup(page, "Pending holds of an account", "nobody", "^The search index is behind, and does not know the account");
  await page.getByRole("button", { name: "Sum postings" }).click();
  await waitForText(page, "#trial-balance-result", /^The search index is behind/);
  await page.route(/allow_stale=true/, (route) => route.fulfill({ status: 503, json: { message: "it is being built" } }));
  await checkLookup(page, "External ID", "sale-1", "^The cluster did not answer, which says nothing about this external ID.*it is being built");

  // The API may return an empty page before the last.
  await page.route("**/v1/accounts?*", (route) => {
    const isFirstPage = route.request().url().includes("page_token=&");
    return route.fulfill(isFirstPage ? { json: { accounts: [], next_page_token: "next", timestamp: "1" } } : { status: 429 });
  });
  await checkLookup(page, "Accounts of an owner", "nobody", "^The gateway is overloaded");
});

test("signing out needs no gateway, and leaves neither the token nor data", async (context) => {
  const page = await openConsole(context);
  const getDashboardText = () => page.locator("#dashboard").textContent();
  const initialText = await getDashboardText();
  await signIn(page, cluster.token);
  await lookUp(page, "Account", "bank");
  await waitForText(page, "#lookup-result", "Balance");
  await page.route("**/*", () => {}); // No request gets a response.
  await page.getByRole("button", { name: "Sum postings" }).click();
  await lookUp(page, "Account", "bank");
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Token").waitFor();

  /** @type {string[]} */
  const requestedURLs = [];
  page.on("request", (request) => requestedURLs.push(request.url()));
  await page.unrouteAll();
  await sleep(2500); // Longer than the interval of each poll.
  assert.deepEqual(requestedURLs, []);
  assert.equal(await getDashboardText(), initialText);
  assert.equal(await page.getByLabel("Key or ID").inputValue(), "");
});

test("every panel shows a cluster under load", async (context) => {
  const rate = process.env.TRANSFER_RATE ?? "500";
  const benchProcess = spawn(binary, ["bench", "--cluster", clusterFile, "--entry-details=false", "--accounts", "2000", "--namespace", "shop", "--rate", rate, "--duration", "10m"], { env: environment, stdio: "ignore" });
  context.after(() => stopProcess(benchProcess));
  const page = await openConsole(context);
  await signIn(page, await createToken("dashboard", "monitor"));

  await waitForText(page, "#hot-accounts tbody tr:nth-child(-n+3)", "merchant");
  await waitForText(page, "#busiest-ranges tbody", /evidencenode-\d/);
  const loads = (await page.locator("#busiest-ranges td:last-child").allTextContents()).map((text) => Number(text.replaceAll(",", "")));
  assert.deepEqual(loads, loads.filter((load) => load > 0).sort((a, b) => b - a));
  await waitForText(page, "#throughput", /sealed [1-9].*committed [1-9]/);
  await waitForText(page, "#latency", /p50 \d.*p99 \d/);
  await waitForText(page, "#tiles", /9 \/ 9.*Oraclenode-\d.*Placementnode-\d.*Evidence tailnode-\d.*Sealing lag\d/);
  assert.deepEqual(await page.locator(".rack").first().locator(".node").allTextContents(), ["node-1", "node-4", "node-7"]);
  await waitForText(page, "#money", /^Money is moving: [1-9]\d* transfers\/s\.$/);
  await waitForText(page, "#gateways", /gateway-1 \(this page\)ready.*gateway-2ready/);

  await sleep(1000 * Number(process.env.CHART_SECONDS ?? 0));
  await waitForText(page, "#oldest-lock", /Primary[0-9a-f]{32}Primary's range\d+, led by node-\d/);
  await saveScreenshot(page, "console");
});

test("1,000 nodes are usable, and markup stays text", async (context) => {
  const page = await openConsole(context);
  let step = 0;
  await page.route("**/v1/overview", (route) => route.fulfill({ json: createOverview(++step) }));
  await page.route("**/v1/status", (route) => route.fulfill({ json: createOverview(step).status }));
  await signIn(page, "mock");
  await waitForText(page, "#throughput", "sealed 300KThis gateway: committed 100Ktold to retry 3K");
  await waitForText(page, "#latency", "p50 5 to 10p99 10 to 25");
  await waitForText(page, "#nodes", "Showing 10 of 1,000 nodes");
  await waitForText(page, "#under-replicated-ranges", "Showing 20 of 3,000");
  assert.equal(await page.locator(".rack .node").count(), 1000);
  assert.equal(await page.locator(".rack .node.down").count(), 10);
  for (const selector of ["#problems b", "#problems code", "#gateways", "#nodes", "#busiest-ranges", "#hot-accounts", "#oldest-lock"]) await waitForText(page, selector, MARKUP);
  assert.equal(await page.locator("main :is(img, a)").count(), 0);
  await saveScreenshot(page, "1000-nodes");

  const getListedNames = () => page.locator("#nodes td:first-child").allTextContents();
  await page.getByLabel("Show all rows").check();
  assert.equal((await getListedNames()).length, 1000);
  await page.locator('[data-name="node-10"]').click();
  assert.deepEqual(await getListedNames(), ["node-10"]);
  await page.getByLabel("Filter nodes").fill("Draining");
  assert.deepEqual((await getListedNames()).sort(), ["node-211", "node-422", "node-633", "node-844"]);
  await page.getByLabel("Filter nodes").fill("degraded (slow disk)");
  assert.deepEqual(await getListedNames(), ["node-500"]);
  assert.equal(await page.locator(".rack .node.degraded").getAttribute("data-name"), "node-500");
  await waitForText(page, "#tiles", /10 down, 1 degraded.*Leading rackapreferred: a, b, c/);
  await waitForText(page, "#gateways", /GatewayRackState.*gateway-7 \(this page\)aready.*gateway-8–not ready/);
  await page.emulateMedia({ colorScheme: "dark" });
  await saveScreenshot(page, "1000-nodes-dark");
});

test("the first screen and kalden status explain each failure", async (context) => {
  const page = await openConsole(context);
  await signIn(page, cluster.token);
  /** @type {(failure: Parameters<typeof checkFailure>[2]) => Promise<void>} */
  const check = (failure) => checkFailure(context, page, failure);

  await check({ title: "silent node", names: ["node-5"], expected: /^Money.*1 node down: node-5\.\s+Restart the process/s });
  await check({ title: "silent rack", names: ["node-1", "node-4", "node-7"], expected: /^Money.*Rack \S+ is down: node-1, node-4 and node-7\.\s+Restore the rack/s });
  await check({
    title: "other gateway", names: ["gateway-2"], expected: /^Money.*1 gateway down or silent: gateway-2\.\s+Restart/s,
    inspect: () => waitForText(page, "#gateways", "gateway-2down"),
  });
  await check({
    title: "own gateway", names: ["gateway-1"], expected: /^It is unknown whether money is moving.*gateway-1, which serves this page, does not answer/s,
    inspect: async () => assert.equal(await page.locator("#problems a").getAttribute("href"), `${cluster.gateways[1].url}/console/`),
  });
  await check({
    title: "account range", selector: ["--account", "bank"], expected: /^(Only some|No) money.*Unavailable: .*Bring back node-\d/s,
    inspect: async () => {
      await waitForText(page, "#unavailable-ranges", /account.*✕.*✕/);
      await lookUp(page, "Account", "bank");
      await waitForText(page, "#lookup-result", "The cluster did not answer, which says nothing about this account ID.");
    },
  });
  await check({ title: "oracle", selector: ["--oracle"], expected: /^No money is moving( through gateway-\d)?\..*The oracle has no leader[^\n]*\s+Bring back node-\d/s });
  await check({
    title: "placement", selector: ["--placement"], expected: /Placement does not answer[^\n]*\s+Bring back node-\d/,
    inspect: async (placementMajority) => {
      await waitForText(page, "#nodes", "Placement does not answer");
      assert.deepEqual((await page.locator(".rack .node.down").allTextContents()).sort(), placementMajority);
      assert.equal(await page.locator(".rack .node").count(), cluster.nodes.length);
    },
  });
  await check({ title: "all nodes", names: cluster.nodes.map(({ name }) => name), expected: /^No money is moving through gateway-\d\..*No node answers/s });
  await waitUntilHealthy(page);
});

test("the end of a repair is announced", async (context) => {
  const page = await openConsole(context);
  await signIn(page, cluster.token);
  await waitUntilHealthy(page);
  // A new leader of placement does not know earlier repairs, so the node should take no leaders with it, and its replicas should stay away from that one.
  /** @type {NodeInfo[]} */
  const nodes = runKalden("node", "list").nodes;
  const placementLeader = runKalden("range", "show", "--placement").leader;
  const placementRack = nodes.find((node) => node.name === placementLeader)?.rack;
  const [{ name }] = nodes.filter((node) => node.rack !== placementRack && node.replica_count > 0).sort((a, b) => a.leader_count - b.leader_count);
  runKalden("node", "decommission", name);
  await waitForText(page, "#problems", /A repair ended \d+s ago, after \S+ and [1-9]\d* range moves?\.Every range has all its replicas/);
  await saveScreenshot(page, "repair");
});

test("a gateway that is not ready, and a killed one, are shown", async (context) => {
  const page = await openConsole(context);
  await signIn(page, cluster.token);
  const rootKeyFlag = `--root-key=${join(directory, "operator", "evidence-root.key")}`;
  const rotation = runKalden("evidence", "rotate-key", join(directory, "gateways", "gateway-2", "signing.key"), rootKeyFlag);
  const firstGatewayFile = join(directory, "first-gateway.json");
  writeFileSync(firstGatewayFile, JSON.stringify({ ...cluster, gateways: cluster.gateways.slice(0, 1) }), { mode: 0o600 });
  runKalden("evidence", "revoke-key", rotation.previous_key_id, rootKeyFlag, "--cluster", firstGatewayFile);
  await waitForText(page, "#problems", "Not ready: gateway-2, because the gateway's signing key");
  sendSignal("SIGKILL", ["gateway-2"]);
  await waitForText(page, "#problems", "1 gateway down or silent: gateway-2");
  await waitForText(page, "#gateways", "gateway-2down");
  sendSignal("SIGKILL", ["gateway-1"]);
  await waitForText(page, "#problems", "gateway-1, which serves this page, does not answer.");
});
