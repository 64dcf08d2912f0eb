# Nine reproductions that gave no pass

**Problem.** Independent testers, all models, wrote these scripts for `0ed8e51`. On `9867983` seven ended without a verdict, because the fixes had changed
their preconditions, and two failed. So nothing showed on real processes that their bugs were fixed.

**Options.** Simulation tests cover several of them, but not through the commands. Each script was therefore adapted, and has its original name in
`internal/testing/reproductions/testdata/fixed`, where CI requires exit status 0. None needed a change of the product.
A model made the adaptations, and a second model checked them.

| Script | Why it gave no pass | What the copy changes | Its verdict |
|---|---|---|---|
| `recover-fails-on-format-1-survivor` | An upgrade from format 1 now needs all nodes, so the script could not create its unconverted survivor. | `0ed8e51` does that upgrade. The survivor, the gateway and the command then run the new binary. It accepts the listed loss. | Unchanged: the recovery succeeds, with both transfers. |
| `recover-forgets-format-1-cancellation` | The same | The same | Stricter: the key must stay `CANCELLED`. A refusal or a warning used to pass. |
| `repeated-recovery-ignores-backup` | The first run stopped at the acceptance, before the step that the script interrupts. | The first run has `--accept-loss`, and a checkpoint from before the lost transfers. | Unchanged. The second run is refused. |
| `recovered-import-has-gaps` | The recovery was refused without `--without-backup`, and then needs an acceptance. | It passes both, and a checkpoint. | Unchanged: each repeated import completes, with exact balances. |
| `recovery-rolls-back-half-of-capture` | The same | The same | Unchanged: each capture is applied completely or not at all. |
| `recovery-ignores-undecided-attempts-of-backup` | The recovery listed the attempt, and stopped for an acceptance. | It accepts the loss. | Unchanged. The final report lists the transfer. |
| `recovery-after-rack-partition-changes-history` | It failed, because the recovery is refused until the dead gateway is named. | It names that gateway and accepts the loss. Its three trials run concurrently. | Unchanged for the data: the past balance and every acknowledged transfer ID are the same. The recovery must succeed, but no longer in one command. |
| `rotate-ca-drop-cannot-be-repeated` | `reissue` and `drop` now ask the cluster, and the script starts none. | It passes `--unchecked`. `strace` injects the kill at the same `fsync`. | Unchanged. It also requires that the kill happened. |
| `interrupted-upgrade-waits-for-dead-node` | It failed, because two converted nodes of three wait for the third. | It upgrades from `9867983`; see below. | Unchanged: two nodes serve while the third stays dead. |

## The script whose expectation is wrong now

`interrupted-upgrade-waits-for-dead-node` required two nodes to serve right after an upgrade from format 1. Such a store has no volatile anchor, so it
[equals an old image](machine-image-is-trusted.md), and serving could lose acknowledged transfers. That wait is a known issue, and does not depend on the interruption.

The bug of the script was that the interruption added a wait. The first copy let the third node return before the verdict, on the wrong assumption that
it could not be stricter. The second reader saw that this return also ends the bug's wait, and that `--enospc` was missing. That copy also killed the node at
its first `openat` of the anchor, which is a read before any file has changed.

The copy now upgrades from `9867983`, where no wait is due, and the third node never returns. The kill or `ENOSPC` hits the first write of the anchor.
With a build that replaces the anchor instead of overwriting it, both variants fail and `--control` passes. The format 1 scenario remains as
`interrupted-format-1-conversion-keeps-store`, with the same two faults.

The second reader also found `TestSecondCopyReleasesNothingBeforeOrAfterARestore` narrower than the script `second-backup-copy-releases`, so CI runs that
script too, with `--assume-stopped`. It takes 30 s, mostly in timeouts, and fails on `bfd9a3f`.

## Two intermittent scripts

`recover-fails-on-format-1-survivor` failed 5 of 20 runs, and 3 of 20 on `9867983`. That was a bug of the product. After the survivor had converted its directory,
the recovery also waited for the names of the nodes. A replica of placement has none if its stored commit index is below their registrations, and it cannot learn a
higher one without a majority. The recovery now waits for them once, and then uses the addresses. The script passed 52 of 52 runs with that change.

`readyz-passes-while-gateway-cannot-sign` gave no verdict in 11 of 12 runs on a busy machine, because the restarted gateway was not ready before the clock step.
The likely cause is that the script cut the power before the gateway's certificates were sealed. The committed copy first waits for a receipt, and has the same verdict.
