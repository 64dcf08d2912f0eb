# Background work yields to transfers

## Problem

Each job had a limit of its own or none: snapshots 64 MiB/s, the key index 32 MiB/s, an audit a flag of its client. Catch-up, checksums,
exports and backups had none, and the last two bypassed [admission control](fair-admission.md). A fixed limit is too high beside a peak
and too low on an idle node, and [fixed pauses](healing-under-load.md#snapshots) had already lost once. After a restart at 70% load, p99
once took 29.5 s to recover. The target is a p99 within 1.25 times its normal value.

## Choice

One pacer per process, with a rate in bytes that follows the latency of online work.

| Question | Choice | Rejected on paper |
|---|---|---|
| Where | On the node, and again on the gateway | Gateways alone cannot see snapshots or each other. Nodes alone cannot see a gateway that decodes an export. |
| Unit | Bytes, with results charged afterwards | CPU time does not exist in the simulation, and misses the disk and the network. |
| Signal | The 90th percentile of commits and of log writes per 100 ms, against its value at the lowest rate | A fixed latency suits one network. Admission's allowance of half the latency is above the target. |
| Progress | At least 16 MiB/s and twice the online writes; no step waits over 200 ms | Refusing a request stops the whole range in the router, and an unbounded wait causes retransmissions. |
| Requests | A flag beside the kind, which the node treats as a delay in the network | A kind of its own would have lost the reads that the gateway confirms, and added a round trip. |
| Catch-up | The leader delays the acknowledgements of a follower that is far behind | The raft library has no other flow control that can change at run time. |

## Results

`stallbench background-*` at 25,000/s: five nodes of 2 GiB, round trip 2 ms, on a quiet machine of 32 vCPUs. Each figure is one trial's
p99 as a percentage of the 6 s before it, about 27 ms. No call failed in any trial.

| Work | Before | With the pacer |
|---|---|---|
| None | 93 | 103 |
| Audit without a rate limit, eight pages at a time; first 10 s | 129 | 109 |
| Export; first 10 s | 118 | 108 |
| First backup; first 10 s | 109 | 106 |
| Catch-up after 7 s | 117 | 139 |
| Rebuild of an empty disk | 89, in 20 s | 116, in 11 s |

So the machine had room for most of this work before, and single trials vary by about a tenth. Only the audit's gain exceeds that.

Pacing catch-up, by itself:

| Rate | Without | With |
|---|---|---|
| 25,000/s, two trials | 108, 143; caught up after 1.1, 1.8 s | 117, 130; 1.8, 2.1 s |
| 95,000/s on loopback, one trial | 152; `p99_recovery_ms` 2,000, and 1,500 afterwards | 104, against a normal p99 of 53 instead of 28 ms; 1,000, and 0 afterwards |

That shows no clear gain. The slow transfers came in the 200 ms around the node's joining, with and without pacing: the answer to the first
probe releases 2 MiB per range at once, and was charged as one append. It is now charged in full. That change has not been measured on a quiet machine,
and neither has `background-balancing`.

On a machine with a load average of 50 to 60, where the normal p99 was 56 to 65 ms, the commands ran to their end beside 25,000/s: the audit in
22 s at 113%, the export in 15 s at 127%, and the backup in 18 s at 128%. Two earlier trials of catch-up there had 261% and 117%.

## Wrong guesses

- Growing by an eighth until a signal was a tenth late gave 126% in the model. Growing by 3% once it is above normal, with an allowance
  of a sixteenth, gives 113% at 78 to 90% of the spare rate.
- Admission control refused some of an audit's 256 concurrent pages until their deadline, also on an idle cluster. The audit now repeats
  a page for as long as others arrive.
- **The weights protect repair.** Steps that start because they have waited 200 ms need no budget, so enough of them keep the pacer in debt for good.
  Beside 32 concurrent scans, a modelled repair got 2.9 of 16 MiB/s. Each class now has its own account too, which guarantees it 9.1.

## What remains

- Flushes and compactions are not paced: transfers cause them, and wait if they fall behind.
- A node that serves only reads has no signal, and so no limit.
- The search for the split key of a range with few sstables, and the key index's scan of a frozen period, give up their processor but are not paced.
