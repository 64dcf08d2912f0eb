# The sealed log

## Problem

A record is signed before its transaction commits, so attempts that roll back are signed too. Courts need
proof that a record committed and that none was removed. That proof must not delay transfers, must fit in
365 bytes per transfer with all other rows, and must never fail for an honest cluster: the log is
append-only, so one bad record fails verification forever.

Figures marked *computed* are arithmetic for options that were not built. The others were measured on 16
vCPUs of a saturated shared machine; `docs/guides/evidence.md` has the commands.

## What to store

| Option | Bytes per record | |
|---|---|---|
| Leaves again, in commit order | about 120 more, *computed* | Fastest reads |
| Every tree hash | 64, *computed* | |
| Hash tiles, as exported | 32, *computed* | |
| Transfer IDs and hashes of height 8 and above (chosen) | 1.3 | A proof rehashes two bundles of 256 rows. |

I expected about 3.5 bytes for the choice. Timestamps of one oracle batch are consecutive, so most deltas
take one byte. No index maps a transfer ID to its leaf: bundles are in commit order, so a binary search
over their last commit timestamps finds it. The total is 222 bytes per transfer.

The price is the read path: the feed makes one point read per record. An export with 4 workers reached
56,000 records/s beside 25,000 transfers/s; with 8 it reached 79,000 in another run. Scanning the span
of a bundle would be cheaper, and has not been tried.

## Who seals

An elected sealer would need a lease, and would still need the compare-and-append for safety. So there is
only the compare-and-append, and the head names its writer as a hint. An idle sealer still writes a
checkpoint each second. Writing nothing would be cheaper, but then a standby could not tell an idle
sealer from a dead one, and no checkpoint would say that nothing happened.

The initial bound of two seconds left little of the five allowed for a takeover. With 0.9 s and rounds of
250 ms, the lag is 1.2 s, and 3.2 s at worst after SIGKILL. A prewrite's own deadline is 750 ms, so the
younger bound restarts almost no attempt that would not restart anyway.

## Revocation

| Option | Fault |
|---|---|
| Records after the revocation are invalid. | An honest gateway that has not heard of it yet breaks the log forever. |
| The sealer omits them. | They moved money; the log would disagree with the balances. |
| The verifier only warns. | A revoked key is never invalid. |
| A lease in oracle time (chosen) | A gateway stops if it cannot read its revocation row for an hour. |

The lease compares transfer IDs, not clocks, so it holds for a gateway that is paused for any time. It
must be checked for every attempt: a readiness flag tested before the transaction is stale exactly when it
matters. The first draft took the lease from the sealed head; a lock in doubt would then have stopped
all transfers after an hour.

At first only the transfer ID was bounded. The holder of a revoked key chooses that, so a record that committed
five years later verified. Gateways now apply the lease to the commit timestamp too. The verifier allows 24 hours
more, because a gateway of the first release could commit until its call's deadline, which is at most that far
away; a bound of one hour could have rejected an honest log. One honest case of that release is still rejected,
since its bytes equal the forgery's: a majority of clocks jumping by over a day between the two timestamps of a
transfer whose key had just been revoked. Both bounds have since been replaced: see
[immediate revocations](../bugs/revoked-key-signs-valid-records.md) and [endorsements](../bugs/clock-jump-invalidates-record.md).

The same aim puts the root key and the tail count into the head. A gateway with another cluster's keys
would commit a certificate that fails verification, and one with fewer tails would skip records.

## Verifier memory

Uniqueness and balances need state per request and per account, which for the bank is far beyond memory.
A Pebble database would cost 5 µs or more for each of four rows per record (*computed*), against 60 µs
for the signature. Files partitioned by key hash keep each key's events in order without sorting, and a
partition with too many keys is partitioned again. Everything except signatures costs 6 to 20% of them.

## Verifier speed with batch signatures

With 16 records per signature, the checks cost 5.8 µs per record instead of 72, and the rest of the
verifier became visible: its CPU time was 1.67 times theirs. The runs below have 1 or 2 million records on
a loaded machine, so only the CPU ratio is comparable.

| Change | CPU ratio |
|---|---|
| None | 1.67 |
| Workers group the events by partition, which the serial stage did; 128 partitions replayed by 16 workers that reuse their maps. Not measured separately. | 1.46 to 1.58 |
| A 96 MiB ballast. The live heap is a few MiB, and collections took 4 s of 37. | 1.43 to 1.49 |

The ballast raises peak memory at 1 million records from about 90 to 160-260 MiB. What remains beside the
signatures is parsing (0.8 µs), the replay (0.8 µs) and the log's own hashes. At a batch size of 64 the
ratio would exceed 1.5 (*computed*), although verification is then faster.

## Mistakes

- A resumed export reuses the full bundles that it finds. When an export met a forked log, parallel
  workers had already written later bundles, and the next export, from the right cluster, failed. The
  bundle that overlaps the previous export now goes first, alone.
- The CI script first required Tessera's `fsck` v1.0.4 to reject a damaged bundle. It hung instead, and
  its source shows that it exits with status 0 after a failure. The script now looks for its success line.
- The test of the carried transfer first resumed it as soon as the credit was acknowledged. The credit's
  secondary was still a lock, so the transfer started a new attempt and the execution never occurred.
  The test asserts the order of all five timestamps, which exposed this.
