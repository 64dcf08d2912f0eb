# Calls fail on a nearly empty account at 30,000 transfers/s

**Found by** the [benchmarks of contention](../decisions/contention.md).

**How it showed.** With a round trip of 10 ms, calls on one empty account end without a final outcome, while the same rate passes with a high balance. No answer is wrong.

**Cause.** It appears to be CPU time, not starvation. A debit that finds its money locked takes a snapshot, a wait and a further attempt, so the same rate needs more work, and the load is then shed. In the simulation, where CPU time is free,
`hot_account_empty` had no failure in 3 s, at 28,700 transfers/s and a p99 of 31 round trips. No profile was taken.

**Not fixed.** Three changes of the account's queue were tried. All processes shared 4 CPUs of a machine with a load average near 50, and the variants alternated. There, a high balance had no failure in two runs, at 29,600 transfers/s.

```sh
go test ./benchmarks/contention -run '^$' -bench Contention/hot_account_empty -benchtime 1x -round-trip 10ms -duration 5s
```

| Variant | Failed calls in three runs | Transfers/s |
|---|---|---|
| Unchanged | 354,567; 459,201; 124,627 | 18,500 to 23,300 |
| Credits wait from twice the funds on, instead of eight times | 502,547; 292,209; 0 | 19,600 to 24,600 |
| 256 reservations instead of 1,024 | 200,081; 323,216; 0 | 19,100 to 26,400 |
| 8,192 reservations | 164,162; 287,694; 0 | 21,100 to 26,000 |

Two earlier runs of the unchanged code had 5,388 and 0 failures, so the variants differ less than the runs do. None sustains the rate, and none was kept. A fix needs cheaper retries, or debits that may depend on a locked credit.

**Test.** `TestKnownBugEmptyAccountFailsCallsAtTheHighestRate` is an expected failure.
With 5 s of load, it often had no failed call. It now gives each process one CPU, and runs both scenarios for 12 s. On 4 CPUs, 3 of 3 runs then showed the bug, and 1 of 2 with 10 s. It still depends on the machine's speed.
