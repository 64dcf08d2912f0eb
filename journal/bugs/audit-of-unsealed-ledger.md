# An audit of a ledger with nothing sealed had a cryptic error

**Found by** the independent test of outages, a model.

**How it showed.** `kalden audit --no-wait` failed with `timestamp=0: a snapshot is required` if the newest checkpoint was the ledger's first.

**Cause.** That checkpoint has timestamp 0, which the audit passed on as its snapshot.

**Fix.** The audit refuses that checkpoint, and says to wait or to omit `--no-wait`. It has no cost.

**Test.** `TestCheckpointOfANewLedgerIsRefused`.
