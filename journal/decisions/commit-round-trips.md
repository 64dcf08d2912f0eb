# Five round trips per transfer

## Problem

On nine separate machines `mixed` at 25,000/s had a p99 of 74 to 104 ms; the goal is 50. Loopback had hidden the cause.
A transfer waited for seven round trips (R) in sequence: the client's, two timestamps, and two replicated writes of two each.
A refusal waited for eight. Two phases, locks beside the data, a deciding primary, one oracle and safety without clocks were given.

## Decision

Neither timestamp is on the critical path any more, and most refusals need no read. [Transactions](../../docs/internals/transactions.md) has the rules.

| Change | Why it is safe | Deliberate bug that removes the reason |
|---|---|---|
| **A.** Start timestamps are prefetched. | An attempt reads nothing at its start timestamp. The sealer closes a tail before it scans. | `start_timestamp_reused`, `sealer_does_not_close_tail` |
| **B.** The commit timestamp is fetched during replication. | Leaders propose in the order in which they acknowledge. | `queue_reorders_writes` |
| | Reads consider queued prewrites. | `read_ignores_queue`, `lookup_ignores_queue`, `read_ignores_unproposed_writes`, `resumed_read_ignores_locks` |
| | The request follows the last acknowledgement. | `timestamp_before_last_acknowledgement` |
| | Each result must repeat its acknowledgement. | `any_result_confirms_acknowledgement`, `duplicate_confirms_acknowledgement` |
| **C.** A prewrite can prove a refusal. | The reason holds whichever locks commit. | `refusal_ignores_locked_credits`, `refusal_ignores_locked_opening` |

The design was first checked in an exhaustive model (37 scenarios, 215 million states, up to three transfers), together with
the rules for reads and contention. That model had no Raft, splits, restarts, openings, cancellations or backups; the simulation has them.

## What each change gains

Simulated with `internal/testing/simbench`: nine nodes, R = 10 ms, syncs of 0.3 ms under load. The variants were build overlays of one commit,
before the later work on reads and entries. The simulation is deterministic, so there is one run each. Latencies are in R.

| Variant | Idle transfer | Idle refusal | `mixed` at 25,000/s: p50, p99 | Its refusals: p50 | Its reads: p50 | Gateway frames per transfer |
|---|---|---|---|---|---|---|
| Before | 7.1 | 8.1 | 8.6, 9.6 | 14.6 | 7.9 | 4.1 |
| A alone | 6.1 | 7.1 | 7.5, 8.4 | 13.6 | 7.9 | 4.7 |
| B alone | 6.1 | 8.1 | 7.5, 11.1 | 15.1 | 8.2 | 4.0 |
| C alone | 7.1 | 7.1 | 8.7, 9.4 | 8.6 | 7.9 | 4.1 |
| All | **5.1** | **5.1** | **6.1, 7.1** | **6.1** | 8.2 | 5.7 |

The remaining 0.8 R under load was the limit of two entries in flight per range: with 64, the p50 was 5.3 R.

B costs the reads time, because they now also wait for queued prewrites. With the jitter and pauses of virtual machines,
the p50 of transfers fell from 32 to 25 ms, and that of reads rose from 19 to 24 ms. The changes to reads more than recover this.

Real processes, on a shared 32-vCPU machine with a load average of 50 to 100. Alternating runs at 25,000/s overloaded both
binaries at times, and equal runs differed by 30% in CPU time. Both therefore ran at the same time, with `mixed` at 10,000/s:

| Network | CPU of gateways and nodes per transfer, three runs | p50 in ms, before and after |
|---|---|---|
| Loopback | +4.4%, +0.4%, +2.6% | 87 and 73; 45 and 38; 18 and 16 |
| `--round-trip 10ms` | +2.9%, +1.0%, -0.8% | 335 and 225; 154 and 120; 125 and 94 |

## Options

| Option | Result |
|---|---|
| Each leader tracks its highest read timestamp | Lookups have no timestamp. At 3,000 reads/s per range and syncs of 0.5 ms, an estimated 78% of transfers would fall back. |
| Followers acknowledge to the gateway | 4.5 R, not modelled. A lookup could report `PENDING` after `COMMITTED`, and a queued cancellation changes the result. |
| A number for each prewrite | A batch is proposed and applied as a whole, so one number per batch is enough, and an acknowledgement has a constant size. |
| A pool of single start timestamps that follows the demand | Not built: a burst would empty it. A block of 8,192 costs the oracle one addition and needs no sizing. |
| A lookup waits for a queued prewrite | It answers `PENDING` at once instead, unless the row is final. The revocation check treats that as "not known". |
| Every read waits for the whole queue | Not built: no index by key, but up to one R more for each read of a busy range. Only scans do so. |
| Only insufficient funds are proven | The same argument covers a missing account, a wrong currency and a second opening. |

The price of A is that a transfer ID no longer follows real time. The checker now tests commit timestamps against real time,
and transfer IDs for uniqueness and their date.

## What failed, and wrong guesses

- A backup took an absent account lock as proof that its attempt had no commit below the current timestamp. With B the lock can
  still be queued, and the backup would never have found that commit. Reading the code showed this; no seed had.
  **Every operation that concludes something from an absent lock must consult the queue.**
- A replica keeps its queued writes across an election. If it wins again, it proposes the very copy that it had acknowledged, although
  another leader may have served reads in between. The end of a term therefore revokes the positions.
- The simulation missed `duplicate_confirms_acknowledgement` in 40 seeds: it needs a duplicate, a lost result and a credit between the two
  copies. The new fault `duplicate_requests` exposes it within 20.
- A made `sealer_does_not_close_tail` hard to expose (seed 82), because a pause rarely falls between a start timestamp and its prewrites
  now. With stalls and partitions added, it is seed 11.
- The p99 of refusals in `mixed` stayed at 15 R. The guess was that a credit's overflow forced the read beside a proven debit. Skipping the
  read in that case changed no figure, so it stayed out.
- A transfer that begins with an outage of all ranges used to wait for its start timestamp until its deadline. In the first 100 ms it now
  sends its prewrites, and ends as `NOT_ATTEMPTED` once their ranges have been silent for a second, like any transfer that was under way.
