// Posts one transfer with a silence timeout for a slow link.
import assert from "node:assert/strict";
import { argv } from "node:process";

import { Client, loadOptions, Outcome } from "../typescript/dist/index.js";

const client = new Client({ ...loadOptions(argv[2]), silenceTimeoutMs: 120_000, timeoutMs: 120_000 });
const result = await client.ledger.postTransfer({ requestKey: "slow", reference: "x".repeat(64 << 10) });
assert.equal(result.outcome, Outcome.COMMITTED, result.message);
client.close();
