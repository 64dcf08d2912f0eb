# An empty or null field moved the whole amount

**Found by** the independent tests of the client libraries and of money movements, and a review of the list of known bugs; all were models.

| How it showed | Cause | Fix |
|---|---|---|
| A reversal with an empty list of `amounts` refunded the whole transfer, over gRPC and in all three clients. | A repeated field has no presence, and absence meant "all that remains". | That needs `all_remaining`. Only a JSON body or a TypeScript object that omits both fields implies it. |
| `"amount": null` captured a whole hold, and `"amounts": null` reversed a whole transfer. The same held for `final_capture`, `dry_run` and `compare_only`. | protojson reads `null` as absent. | `checkJSONNulls` refuses it in every field but four labels, so a new field is covered by default. |
| `?from=` removed a bound, and the body of a `GET` was ignored. | grpc-gateway accepts both. | They are errors. Only positions and alternative selectors may be empty. |
| An unknown field inside an imported transfer or a range selector was dropped. | `checkFields` looked only at the outer message. | It is recursive. |

**Replay.** Earlier releases have committed such requests, and `INVALID` for their retry could make a caller pay under another key. So an ambiguous operation first looks up its
request key (`ledger.RestrictToReplay`). It runs only if the key has a final outcome, which it cannot change. `all_remaining` is not part of the fingerprint or the record, so no format changes.

| Rejected option | Why |
|---|---|
| Refuse only an empty list that is not nil in Go | A filter that appends nothing gives nil, and a Java builder has no such distinction. |
| Wrap the list in a message | It breaks partial reversals too, and the old field would still have to mean something. |
| Refuse in the libraries | Plain gRPC stays unsafe, and an old key could not replay. |

**Cost.** A whole reversal over gRPC, or from Go or Java, must set `all_remaining`. Older gateways refuse that as unknown, so a caller of plain gRPC needs explicit `amounts`, or HTTP, during the upgrade.
A JSON body that does not take the fast path for transfers is walked once more.

**Tests.** `TestAPI/empty_fields`, `TestEveryKindOfOperationAndRead` for the three clients, and `TestOnlyALabelMayBeNull` and `TestUnknownFieldIsRefusedAtEveryDepth`, which visit every field of the API.
