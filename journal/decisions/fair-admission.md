# Sharing a gateway between identities

## Problem

[Admission control](admission-control.md) had one queue for writes and one for reads, so any backlog was everyone's:

- One call of 10,000 items got 36 to 80% of another identity's small calls refused, and bulk jobs raised the online p99 to 518 ms.
- Reads behind one lock filled the window. Abandoned ones with a deadline of an hour filled the limit of work in flight.
- 7,000 requests for receipts, behind a stopped backup, each polled the cluster 20 times per second, and transfers failed.
- The window ended at 8,192 on any machine, and grew too slowly for a step from idle.

## Choice

Each queue has a *flow* per identity and class (online or bulk), with its own waiting time and overload state.

| Part | Rule | Rejected on paper |
|---|---|---|
| Order | The flow with the least cost in flight starts next. Each has a part of the minimum window. | Deficit round robin: more state for the same result |
| Yielding | Bulk flows, and overloaded ones beside another identity, get a second window that grows until latency rises by half. | Priority in the gateway's queue alone: the delay arises in the cluster's queues. A fixed bulk window: capacities differ a hundredfold. |
| Blocked reads | Reads of an account on which 64 units of work have stalled start without counting. | Holding them in the gateway: a read of that account's history could have succeeded. |
| Abandoned reads | Attempts of 5, 10, 20 s and so on, repeated while the caller waits | Cancelling through `txn`, the router and the node protocol, which adds work to every transfer |
| Receipts | Waiters share one poll. Only the proof is admitted, as bulk work. | Admitting the wait, which would hold capacity |
| Step from idle | A job may wait 2 s while the window grows by half per second. | A large initial window: 4 s of latency on a slow cluster |

## Results in the model

`sharing_test.go` has 2,000 online calls/s at a usual p99 of 30 ms.

| Beside | Online p99 | The other's part of the idle capacity |
|---|---|---|
| Batches of 10,000, at a capacity of 20,000/s; of 100,000/s | 48 ms; 48 ms | 95%; 88% |
| Another identity at three times capacity | 48 ms | 96% |

On a real cluster, at a round trip of 5 ms, batches raised the online p99 from 35 to 41 ms, but got only 34 to 41% of their 116,000/s in
a run of 4 s. The target is 70%. The probable causes are the window's slow start, and a latency that rises well before capacity. A larger
allowance, of two thirds, gave 54 ms in the model, and has not been tried on a real cluster.

## Wrong guesses

- Growing the yield window by a quarter per tick overshot, because latency answers a round trip later: p99 was 68 ms. It now grows
  by 1/32 once latency has begun to rise.
- Of two identities that wanted 8,000/s and 50,000/s of 10,000/s, the first got 7,500, since only the second counted as overloaded. A
  yielding online flow now keeps as much as any other has in flight.
- Where latency rises with load, yielding held an identity below its normal rate, so its overload never ended. It now keeps twice its
  usual work in flight.
- As bulk work, only 865 of 7,000 receipts were built in 45 s, each from hundreds of rows. Sharing the loaded bundles
  within one head gave 7,000 in one run and 2,004 in another: an overloaded flow let only two proofs wait. Bulk flows now keep a long
  queue, and full bundles outlive the head.
- Sharing the poll left the release itself. It resumed all waiters in one batch, each read the head and the attachment again, and a proof
  from cached bundles ended within its start, so no window limited it. The transfers' p99 rose from 17 to between 160 and 360 ms. Waiters now take the shared
  result, 32 per millisecond, and a proof counts until the next batch. The three changes were measured only together.
- A waiting receipt holds no capacity, but 65 KiB of its identity's memory. About 6,000 filled that share, and transfers
  of the same identity were refused. Reads now leave a quarter of it. With 9,500 Go clients behind a pause of 12 s, 17,182 transfers failed before
  both changes and none after, and the last receipt came after 4 s instead of 18 (one run each, load average 93).

## A window from each item's latency

The 34 to 41% had two causes. The window grew by 3% per tick once latency had risen by an eighth. And it was divided among all
bulk flows, also those that had been idle for up to 5 s. On separate machines, with a usual p99 of 27 ms, three more cases were unprotected: the Go client's
batches (online p99 327 ms), batches on another gateway (136 ms), and another identity that kept 20,000 online transfers pending and was never refused (338 ms).

| Part | Rule | Rejected on paper |
|---|---|---|
| Window | As in FAST TCP: an item that started beside W of heavy work and took L shows that W × target / L fits. Starts are paced at 1.5 times the mean rate. | Doubling per round trip, which overshoots by a factor of two |
| Other gateways | Their health probes carry a Bloom filter of the online identities, and nodes answer with the union. | Queues by identity on nodes: a transfer that waits on one node holds locks on others, and the leader's queue does not protect its followers. |
| Go client | Large batches get streams of their own, with `is_bulk`. They open at the first such batch. | One stream, in which an online transfer waits behind 10,000 items |
| Memory of locks | Nodes need no identities for it: a delay on a node shrinks the bulk window first. | |

One run each on 32 vCPUs at a load average of 55, with a round trip of 5 ms:

| Target latency | Bulk part of the idle capacity | Online p99, as a multiple of the usual one |
|---|---|---|
| 1.8 times the baseline | 72 to 92% | 1.8 to 2.3 |
| **1.6 times** | 71 to 82% | 1.6 to 1.9 |

With the three nodes on one machine of 8 vCPUs behind a tunnel, batches got only 26 to 77% in four runs of earlier versions, at 1.3 to 3.5 times the usual p99.
Latency there rises long before capacity, and the usual p99 itself varied from 20 to 95 ms between runs.

- **A baseline beside the minimum window is too high.** 256 items in flight are 25,000/s at 10 ms. A probe now lowers the window to 32, for 96 samples every 5 s.
- A flow that begins to yield has already spoiled the baseline, which gave 67 ms in the model instead of 49. It now starts a probe.
  During that probe it loses its claim to as much as the others have in flight, which its own delay had inflated (107 ms).
- Three concurrent reads of 10,000 balances kept the mean at its target, and raised the p99 to 2.7 times. One at a time gives 2.3, at half the rate.
- An online flow counted for 5 s after its last call, so a program that posted one transfer and then a batch yielded to itself: 10,000 transfers took
  260 to 310 ms. It now counts for twice its longest recent gap, which gave 138 ms by gRPC and 59 by the Go client.
- The rest of that gap was one batch of the loop that started all 10,000, so that the gateway, the signer and the nodes worked one after the other. With 512 per batch, gRPC took 86 ms.

## What remains

- An online flow yields only after 2 s of backlog, and only if it fills half of the window. Yielding sooner would slow the recovery from every failover,
  and would let a minor identity hold the bank's main traffic below capacity.
- A read of 10,000 balances is one item, and delays the loop and the nodes as a whole.
- A gateway with fewer than about ten online transfers a second sends no probes, so other gateways do not yield to it.
