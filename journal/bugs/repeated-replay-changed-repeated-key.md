# A repeated range recovery turned paid keys into cancelled ones

**Found by** the independent test of repeated keys, a model, on real processes.

**How it showed.** A restored ledger with repeated keys lost two of three disks. The operator interrupted `range recover` while it waited for a second node, repeated it, and started that node.
85 of 88 keys had another answer afterwards, and 8 paid ones were `CANCELLED`.

**Cause.** A regression of [the rule for repeated keys](recovery-changed-outcome-of-repeated-key.md). The second replay wrote each key's last outcome over the settled row, and relied on its verification to correct that.
The release of the first command was still waiting on its gateway, and completed the range in between.

**Fix.** In a range that is already replayed, the replay first reads the row of each sealed outcome, and keeps that of another sealed outcome. So does the supply of the first release's cancellations.
Only the verification replaces such a row, in one write. Omitting all writes would be wrong: a repeated replay must still add a delayed commit.

**Cost.** A repeated replay reads one row per outcome, in batches of 256. A first replay is unchanged.

**Open.** A replay that has loaded the ranges before another has finished them still writes the last outcome first. A release before its verification keeps that row.
A replica would have to reject the writes of the earlier stage, which changes how it applies a command.

**Tests.** `TestReleaseDuringRepeatedReplayKeepsCommitOfRepeatedKey`, `TestKnownBugOvertakenReplayChangesOutcomeOfRepeatedKey`.
