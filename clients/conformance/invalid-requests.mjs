// Submits requests that the driver's protobuf input cannot express, and then one valid transfer.
import assert from "node:assert/strict";
import { argv } from "node:process";

import { Outcome } from "../typescript/dist/generated/kalden/v1/ledger.js";
import { Client } from "../typescript/dist/index.js";

const client = Client.open(argv[2]);
for (const [method, fields, expected] of [
  ["captureHold", { ammount: 10n }, /ammount=10n is an unknown field/],
  ["captureHold", { final_capture: false }, /final_capture=false/],
  ["captureHold", { finalCapture: "false" }, /finalCapture='false'/],
  ...[null, "", true, 1.5, NaN, 2 ** 53, 2n ** 63n, [1n], { value: 1n }].map((amount) => ["captureHold", { amount }, /\.amount=/]),
  ["captureHold", { holdId: -1n }, /holdId=-1n/],
  ["createHold", { timeoutSeconds: 0.5 }, /timeoutSeconds=0.5/],
  ["postTransfer", { requestKey: "key-\ud83d" }, /requestKey=.* lone surrogate/],
  ["postTransfer", { requestKey: {} }, /requestKey=\{\}/],
  ["postTransfer", { postings: [{}, { ammount: 1n }] }, /postings\[1\].ammount=1n/],
  ["postTransfer", { postings: { amount: 1n } }, /postings=/],
]) {
  const result = await client.ledger[method]({ requestKey: "key", ...fields });
  assert.match(result.message, expected);
  assert.equal(result.outcome, Outcome.INVALID);
}
for (const method of ["getAccount", "openAccount", "batchPostTransfers"]) {
  await assert.rejects(client.ledger[method]({ misspelled: 1 }), { code: 3, message: /misspelled=1/ });
}
const result = await client.ledger.postTransfer({ requestKey: "\ufeff\ud83d\ude00", reference: undefined, postings: [{ amount: 2n ** 63n - 1n }, { amount: 1 }] });
assert.equal(result.outcome, Outcome.COMMITTED, result.message);
client.close();
