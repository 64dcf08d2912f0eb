# Four tests that failed now and then on 0ed8e51

**Found by** the closing notes of that release, which named no cause.

| Test | Runs | Failures |
|---|---|---|
| `TestRotationRestoreAndForkWithLitewitness` | 10 on two cores; 18 with three copies on one core | 0 |
| `TestAcknowledgedTransfersSurviveSIGKILL` under `-race` | 12 on two cores; 6 on one | 0 |
| `.ci/check-alerts` | 3 on four cores; 2 on two | 0 |
| The script `receipts-starve-transfers` | 5 on four cores, two of them with a profile or a trace | 3 |
| The same with `0ed8e51` | 2 | 1 |

The first three were not reproduced, so their cause is unknown. The witness test restores at the same addresses, so it may have been a [port collision](port-collision.md).

**The script** has 7,000 clients wait for receipts behind a paused backup. No transfer failed, and every receipt arrived. But the p99 of transfers reached 132 to 256 ms in some
intervals of 5 s, against a limit of about 130. With `GODEBUG=gctrace=1`, four of the eight logged pauses of the gateway's loop, including the two longest, fell on a garbage collection. That makes it the likely cause, but does not prove it. Beside those
connections, marking took 46 to 195 ms. The cores, which the nodes and the script's clients shared, were about 80% busy.

**Not fixed.** No change was tried. A run with the clients at idle priority proved nothing: they starved, and fetched under 900 receipts.
Four runs on a busy machine fetched only 1,084 to 6,249 receipts in time, for an unproven reason. In the next pair of runs all arrived, and p99 reached 195 ms with `0ed8e51` and 286 ms with this release.

Three of four further runs on four cores failed, each only in the 10 s after the backup resumed, while the waiting receipts were served: p99 reached 132 to 216 ms. In one of them, two collections
before that marked for 130 and 275 ms, while no interval of the pause exceeded 42 ms. The burst of proofs is thus a second candidate. `GOGC=off` cannot separate the two, because the gateway sets its own value.

**Test.** The script `waiting-receipts-delay-transfers` is the same one, as an expected failure.
