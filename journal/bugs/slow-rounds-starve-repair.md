# Slow rounds on all nodes starve a repair

- **Found by:** a CI run on a busy machine, after the earlier load of `TestLoopNeverWaitsForFile` was put back.
- **How it showed:** a rebuild did not end within two minutes, and terms reached 80.
- **Causes:**
  1. The [lower limit on the reads of a slow round](slow-reads-move-leader.md) blamed the reads for every slow round, also one that had waited for a processor or applied writes. The limit fell to 4 and stayed there, so hundreds of requests queued per range.
  2. Admin requests waited in that queue, so each step of a repair timed out.
  3. A round of 500 ms handed its leader to a node that was as slow, which ended any snapshot.
  4. A round of 3 s silenced the store although no read hung, which moved all its leaders.
- **Fix:** only a full round lowers the limit, and it rises again if the rounds do not get shorter in proportion. Admin requests have a quorum round of their own, and overtake the reads.
  A replica hands over for a slow round with a backoff, and not during a snapshot, unless a read hangs. A running round silences the store only while a file operation hangs, or after two minutes.
- **Test:** one per cause in `slow_rounds_test.go`.
- **Cost:** one more quorum round for an admin request beside reads. A range that returns to a node with slow reads stays there for 10 to 160 s. A round that hangs outside the file system silences its store after 120 s instead of 3 s; its leaders still leave after 500 ms.

## Measurements

The load of `TestKnownBugSlowRoundsStarveARepair` on two cores of its own with `GOMAXPROCS=6`, beside one busy loop of the given niceness. Each cell is one run: the duration of the repair, and the elections of the whole test.

| Busy loop | With the first limit | Without any lower limit | Now |
|---|---|---|---|
| nice 5 | 35 s, 132 | 14 s, 60 | 18 s, 46; 14 s, 48 |
| nice 2 | Failed at 120 s, 605 | 21 s, 70 | 23 s, 45 |
| nice 0 | Unfinished after 126 s, 862 | Not run | Unfinished after 101 s, 574, with a backoff from 2 s |
| None, one core | Failed before the repair, 1,382 in 280 s | The same, 982 in 167 s | Not run |

So the first limit was a regression, and removing it gives most of the gain in this test. It remains because reads of 2 ms need it.

## Open

In the third row the load far exceeds the processors. Ranges were repaired steadily, but their rounds took up to 5 s, placement's requests timed out behind them, and one node after another was degraded.
Since the fixes for [overload after a restart](overload-outlasts-restart.md), that setting passed twice, in 31 and 34 s for the whole test. The build before them also passed on that host, once, in 54 s.
On one core it still failed after 181 s: peers kept timing out, terms reached 48, and repairs were abandoned.
`TestKnownBugSlowRoundsStarveARepair` therefore remains an expected failure on a very busy machine.

## Wrong guesses

- **A backoff of handovers, with admin requests first,** failed 4 of 4 runs while the limit still fell to 4.
