# Overloading reads and waiting receipts still delay transfers

**Found by** a review of the tests, by a model. The goal is twice the usual p99. `TestReadsAtThreeTimesCapacitySpareTransfers` has always allowed 100 ms more, and ignores the first 3 s.

**Test.** `TestKnownBugReadsAtThreeTimesCapacityDoubleTheLatency` asserts the goal itself, as an expected failure. One run on three cores:

| Reads | Usual p99, ms | In the first 3 s | Afterwards |
|---|---|---|---|
| Pages on a stream | 58 | 113 | 90 |
| Pages over HTTP | 58 | 96 | 95 |
| Large pages | 55 | 65 | 66 |
| Feed pages | 54 | **173** | **136** |
| Receipts | 55 | 64 | 84 |

**Attempt for the feed.** Several of its pages run at once, and each takes about 11 ms of the gateway's one CPU. With one at a time, p99 stayed below 70 ms in two runs, against up to 102 and 138 ms.
But the feed fell from 48 to 9 pages a second beside transfers, so a consumer could not follow the bank's rate. It was not kept.

## Waiting receipts

The script `waiting-receipts-delay-transfers` passed in three runs on two or three cores, with its p99 measured per second: the worst seconds had 54, 97 and 105 ms, against a usual 6 to 15. That is within its allowance of 100 ms, and beyond the goal.

The worst seconds were those after the backup resumed, and single ones at the interval of the garbage collections, which marked 7,000 connections for up to 330 ms.

**Attempt.** Without any collection the worst second still had 76 ms, just after the backup resumed, and the gateway took 1.6 GiB instead of 0.6. It was not kept.
Resuming the waiters more slowly was not tried. The script stays an expected failure, because it has [failed on busy machines](intermittent-test-failures-of-0ed8e51.md).
