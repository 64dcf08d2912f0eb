# Witnesses

A customer could detect a rewritten log only with an export of the whole bank and a checkpoint of their own.

| Question | Options | Choice |
|---|---|---|
| Who submits | The sealing gateway, or a process like the backup's | A process. No gateway needs a route to the Internet, a dead witness cannot reach the commit path, and its credential reads no record. |
| When a checkpoint is released | After its cosignatures, or before | Before. Otherwise a third party's outage would stop all receipts. Callers opt in with `cosigned`. |
| Where cosignatures live | Files of the submitter, or the cluster | One journal head. Any gateway can then prove a record against it, and a dead submitter shows as lag. It is not backed up: the next round replaces it. |
| What is submitted | The head, or the release | The release. A witness that has seen a record which a restore loses never cosigns again. |
| Policy parser | `transparency-dev/formats` v0.1.1, or our own | Our own, with that module's signature verifiers. Its parser accepts `group g 2 a a`, which one witness satisfies, and a threshold of 0, and requires URLs. |
| Rounds | One loop per witness, or common rounds | Common, because a quorum must sign one checkpoint. A witness that has not answered is skipped until it does. |

## Found on the way

- A credential with only the new role could make no call. Neither could one with only `backup`, `audit`, `monitor` or `admin`: the gateway refused to open
  `StreamReads` for them, and the Go client sends unary calls only to a gateway whose stream is open. Every test of a command had used a credential with all roles.
  The role is now checked at the first message, still before it is decoded.
- A round first waited for every witness unless it had a quorum, so one silent witness delayed the report of the others' refusals by 10 s. It now also ends once a quorum is impossible.
- litewitness answers 403 for an unknown log, where the specification says 404. Both mean that a key must be registered.
- A receipt's inclusion proof does not yield an arbitrary earlier root, so checking it against a kept checkpoint needs a second file, the consistency proof.
