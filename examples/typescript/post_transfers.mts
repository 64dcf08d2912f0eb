// Opens accounts, posts random transfers between them, and checks the balances. Usage: post_transfers CLUSTER_FILE TRANSFER_COUNT
import assert from "node:assert/strict";
import { randomInt, randomUUID } from "node:crypto";

import { Client, Outcome, outcomeToJSON } from "@kalden/client";

const ACCOUNT_COUNT = 1000;
const CONCURRENT_CALL_COUNT = 4000;

const client = Client.open(process.argv[2]);
const transferCount = Number(process.argv[3]);
const runId = randomUUID();
const accountIds = Array.from({ length: ACCOUNT_COUNT }, (_, index) => `example:${runId.slice(24)}-${index}`);
const expectedBalances = accountIds.map(() => 0n);
let startedCount = 0;

async function postTransfers(): Promise<void> {
  while (startedCount < transferCount) {
    const debitIndex = randomInt(ACCOUNT_COUNT);
    const creditIndex = (debitIndex + randomInt(1, ACCOUNT_COUNT)) % ACCOUNT_COUNT;
    const amount = BigInt(randomInt(1, 10_000));
    const result = await client.ledger.postTransfer({
      requestKey: `${runId}-${startedCount++}`,
      postings: [{ debitAccountId: accountIds[debitIndex], creditAccountId: accountIds[creditIndex], amount, currency: "EUR" }],
    });
    if (result.outcome !== Outcome.COMMITTED) {
      throw new Error(`requestKey=${result.requestKey} has outcome=${outcomeToJSON(result.outcome)}: ${result.message}`);
    }
    expectedBalances[debitIndex] -= amount;
    expectedBalances[creditIndex] += amount;
  }
}

try {
  await Promise.all(accountIds.map((id) => client.ledger.openAccount({ id, currency: "EUR", allowNegative: true })));

  const startTime = performance.now();
  await Promise.all(Array.from({ length: CONCURRENT_CALL_COUNT }, postTransfers));
  console.log(`Posted ${transferCount} transfers at ${Math.round((transferCount * 1000) / (performance.now() - startTime))}/s.`);

  const { balances } = await client.ledger.readBalances({ accountIds });
  assert.deepEqual(balances.map(({ balance }) => balance), expectedBalances);
  console.log(`All ${ACCOUNT_COUNT} balances are correct.`);
} finally {
  client.close();
}
