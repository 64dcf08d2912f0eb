// Submits requests that the driver's protobuf input cannot express, and then one valid transfer.
import assert from "node:assert/strict";
import { argv } from "node:process";

import { encodeItem } from "../typescript/dist/encoding.js";
import { Outcome, TransferItem } from "../typescript/dist/generated/kalden/v1/ledger.js";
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
const createInstance = (name, value) => new (class { requestKey = "key"; get [name]() { return value; } })();
for (const [request, expected] of [
  [createInstance("amount", null), /amount=null/],
  [createInstance("amount", 2 ** 53), /amount=9007199254740992/],
  [createInstance("amount", 1.5), /amount=1.5/],
  [createInstance("finalCapture", "false"), /finalCapture='false'/],
  [createInstance("ammount", 1n), /ammount=1n is an unknown field/],
  [Object.create({ ammount: 1n }), /ammount=1n is an unknown field/],
  [Object.defineProperty({}, "ammount", { value: 1n }), /ammount=1n is an unknown field/],
  [new Proxy({}, { get: (_, name) => (name === "amount" ? null : undefined) }), /amount=null/],
]) {
  const result = await client.ledger.captureHold(request);
  assert.match(result.message, expected);
  assert.equal(result.outcome, Outcome.INVALID);
}
await assert.rejects(client.ledger.readBalances({ accountIds: new Array(1) }), { code: 3, message: /accountIds\[0\]=undefined/ });
await assert.rejects(client.ledger.batchPostTransfers(createInstance("transfer", [])), { code: 3, message: /is an unknown field/ });
const isWholeReversal = (reverseTransfer) => TransferItem.decode(encodeItem(TransferItem, { reverseTransfer }).body).reverseTransfer.allRemaining;
assert.ok(isWholeReversal({ requestKey: "key" }));
for (const request of [{ amounts: undefined }, { allRemaining: false }, createInstance("amounts", []), new Proxy({}, { get: (_, name) => (name === "amounts" ? [] : undefined) })]) {
  assert.ok(!isWholeReversal(request));
}
for (const method of ["getAccount", "openAccount", "batchPostTransfers"]) {
  await assert.rejects(client.ledger[method]({ misspelled: 1 }), { code: 3, message: /misspelled=1/ });
}
const result = await client.ledger.postTransfer({ requestKey: "\ufeff\ud83d\ude00", reference: undefined, postings: [{ amount: 2n ** 63n - 1n }, { amount: 1 }] });
assert.equal(result.outcome, Outcome.COMMITTED, result.message);
client.close();
