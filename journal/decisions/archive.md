# Archiving history to cold ranges

## Problem

Account and request ranges are hashed, so every range takes writes for ever. They split by size, which adds 145 active ranges
a day at the bank's rate. Batches shrink as ranges multiply (0.3 Raft entries per transfer with 16 ranges, 5.0 with 800), the hot
nodes fill up in about a year, and compactions rewrite ever more old rows. [scale.md](../measurements/scale.md) has those measurements.

## Which rows move

| Option | Result |
|---|---|
| Today's ranges become cold in place, and new hot ranges start empty | Not built. It needs a fence, a freeze and a copy of all account rows per range, which only an upgrade would ever run. |
| Hot ranges stay, and a pass moves the rows up to a timestamp T | Designed and model-checked for one key, then dropped. Commits arrive out of order, so the range must be closed up to T, wait for all locks and for the numbering of entries, and a lock in doubt stops the pass. A key can have its rollback mark above T and its outcome below, so the newest column is not the newest state. |
| **Hot ranges stay, and a pass moves a period: the rows written between two log entries** | Chosen. The freeze is one entry and waits for nothing. Old rows are period 0, so there is no migration code. |

The price of periods is that the purged bound no longer divides the tables: a late commit below it can be hot, and a row
is in both during a pass. Readers merge by key instead, which a scan in key order needed anyway.

The bound is a timestamp that is fetched after the freeze. Tracking the highest stored timestamp in the range would save that call, but
replicas of storage format 1 start the new code at different log indexes, so their values would differ. For the same reason, the
size of period 0 is an estimate outside the replicated state.

## What a commit carries

The model gave each commit and refusal the archive's bound at its lookup, to be rejected if a purge had overtaken it. That is
unnecessary: from the prewrite on, the primary lock keeps any other outcome out, so only periods that were purged before it matter, and the
prewrite's result names them. Commits are unchanged. A cancellation takes no lock, so it alone carries the count.

The commit protocol added two cases that the model lacked, since refusals and cancellations now leave a copy in the evidence table:

- A resent cancellation whose first copy was applied and then purged must not be answered "rejected". Its sender would roll the evidence
  lock back, and a backup would lose the cancellation. It asks the archive, like a resent commit or refusal.
- A prefetched start timestamp can be below a new bound. The attempt then retries with a fresh one, as after a rollback mark.
  The purge waits 10 s after the choice of its bound, so that only a stalled attempt meets this.

## Where cold ranges come from

A cluster of the first release has no range beyond the journal table, and ranges are created only at bootstrap and by splits.
A new table would need a new control entry, and a directory that knows two ends of the key space. The archive is instead the last
journal ID, and the first pass splits it off. New clusters take the same path, so every simulation tests it.

## Reads without a majority

Leader reads are enough for safety: the purge follows the cold commit, so coverage would not be needed. With them, though, a cold range
without a majority fails each retry of an old key, and each new key while the index is rebuilt. `TestColdRangeWithoutMajorityOnlyDelaysPurges` fails that way.
Coverage makes any replica's answer checkable. The read still goes to the leader first, where it shares a request with others and finds its route by
the usual means, and only a late one is hedged.

The first hedging had no budget: every read that was 15 ms late asked another replica, then again after 30 and 60 ms. On a host without free CPUs, where all reads took
50 ms or more, two runs of `mixed` at 25,000/s with 2 MiB periods collapsed, and the run without passes between them did not. Such a read could run up to four times.
Hedges are now limited to 5% of the reads while the leader answers. The same three runs then had no error: a p99 of 55 and 229 ms with about 90 passes each, and 448 ms without
passes, at load averages from 31 to 74. Other changes landed in between and the host was that noisy, so this proves neither the cause nor the cost of a pass.

## Size of a period

A pass writes to every cold range of its span. With 32 MiB periods for ever, ten years of requests would mean writes of a few KiB to thousands of ranges every
few minutes. With one period a day, no test or benchmark would see a pass, and the hot rows would be compacted several times. The size therefore starts at
32 MiB and grows with the number of periods.

## Restores

A restore divided each table into ranges by size. Ranges never merge, so a restored ledger would have kept thousands of empty hot ranges. It now runs
the pass on its staged tables.

## A wrong optimization

A cold range first skipped the write of a period that it already covered. After an operator has accepted the loss of a hot range's entries, though, that range freezes
the same period again with new, acknowledged rows, which the purge then dropped. A review found this; no seed accepts a loss. Cold ranges now store every write.

That left coverage by period number, so a lagging cold replica with the lost period still answered for the new one, and a paused archiver could advance or purge it.
Steps, coverage and answers now name a period by the timestamp of its freeze. That costs 8 bytes in an answer that the key index has not settled.
The outcomes that a leader sends to followers had the same fault: a lagging follower applied those of lost entries to the entries that took their indexes. They now carry the term.

## Tests

Four in five simulation seeds use periods of 64 bytes to 8 KiB and purge delays down to 1 µs, and revisit old keys up to 30 times as often as before.
The seeds found no bug in the rules. Five planted bugs are caught by three seeds in four. The others need a purge between two particular messages, and have targeted tests.
