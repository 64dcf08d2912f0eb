# A range recovery leaves two tails in one range

**Found by** the independent test of the tails, a model, on real processes.

**How it showed.** An operator set three tails while the survivor was down. The oracle and tails 1 and 2 were then lost. The recovery continued with three tails on two ranges.
Once tail 2 exceeded a `max_range_mib` of 1, each split cut off 60 to 80 KiB: 100,000 transfers left 46 ranges instead of 6. Nothing was lost, and the audit passed.

**Cause.** The survivor has missed the split at the start of tail 2, and neither the recovery nor placement repeats `PrepareTails`. A full range splits ahead of its first tail, so all of tail 2 stays in the last range.
The bug is older than the [limit on an inferred count](recovery-invented-tail-count.md), which does not apply: this count is real, and the gateway knows it.

**Open.** No fix has been tried. A decrease and a new increase of the count split the range. Setting the current count again does not.

**Test.** `TestKnownBugRecoveryLeavesTwoTailsInOneRange` is an expected failure. It also checks that remedy.
