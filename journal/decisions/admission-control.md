# Admission control

## Problem

A transfer holds locks while it is in flight, and a prewrite times out after about 750 ms. If a gateway starts
everything that arrives, latency passes that timeout, attempts are repeated, and goodput collapses. One fixed
limit cannot prevent it, because the requirements pull apart:

- Capacity ranges from hundreds to hundreds of thousands of transfers per second.
- A 500 ms failover at 100,000/s queues 50,000 transfers, and none should be refused.
- Transfers stuck on one unavailable range must not use up the limit.
- A batch of 10,000 must succeed on an idle gateway, however slow.

## Choice

`internal/server/gateway/admission` keeps the backlog in a queue in front of the cluster, where it holds no locks
and a refusal is an exact `NOT_ATTEMPTED`. Writes and reads have a queue each.

| Part | Rule |
|---|---|
| Window | Work in flight is limited to what the cluster completes in 200 ms: at least 512, and at most 8,192 ([gateway-speed.md](gateway-speed.md)). |
| Stalled work | After 400 ms an item stops counting, but only while other items complete within 100 ms. |
| Wait | Up to 750 ms. Once the queue has not been empty for 2 s, arrivals are refused while a quarter of the window waits. |
| Batches | A batch that has begun is refused only at its deadline, and yields to other jobs every 512 items. |

Two other rules were rejected on paper and not built. A fixed window of 4,096 is 2 s of latency at 2,000/s.
Counting only the items started after the newest completed one ignores stuck items, but also ignores the
backlog of one overloaded node while the others answer.

## Attempts

"Model" is `admission_test.go`, in simulated time. "Real" is `kalden bench --workload peak --accounts 50000`
against three nodes and two gateways, on a 32-vCPU machine that other jobs loaded heavily and unevenly (load
average 30 to 400). The real figures show collapse or its absence, not more.

**1. Window = the most completions in any 200 ms of the last 2 s; stalled items never count.** The model passed:
goodput 100% of capacity at three times capacity, latency at most 420 ms. The real cluster, which carried
35,000/s at a light overload, delivered 15,000/s and 25,000/s at 150,000/s offered. Samples of the metrics showed
the window falling to 512, because completions later than 400 ms were not counted.

**2. Count late completions too; refuse on arrival.** Refusing before the transfer is prepared removed work that
took up to 10% of a gateway's CPU under overload. In the model it cut the delay of a refusal from 110 ms to none, and
the highest latency from 420 to 345 ms. But counting late completions was a wrong guess. On the real cluster
at 90,000/s the window stayed at 17,000 to 24,000, 45,000 transfers were in flight at one gateway, and goodput
fell below 3,000/s within 6 s.

The model had hidden two causes, because it completed items one at a time:

- The cluster completes work in batches. A whole window that completes at once looks like a whole window per
  200 ms, however long it took, so the estimate confirms any size.
- When everything is slow, replacing stalled items adds load to a cluster that already has too much.

**3. The peak counts only completions within 200 ms, a mean over 1 s counts all, and stalled items are excused only
while others are quick.** This is the choice. The model got a mode with batched completions first, which
reproduced the collapse. Capacity there drops from 80,000/s to 20,000/s under a load of 60,000/s:

| | Goodput | Longest time in the cluster |
|---|---|---|
| Attempt 2 | 14,900/s | 6.6 s, and growing |
| Attempt 3 | 19,800/s | 221 ms (628 ms while adapting) |

The two rules of attempt 3 were not measured separately.

## Results of the choice

| Model | Result |
|---|---|
| Three times a capacity of 2,000/s or 40,000/s | Goodput 100%, latency at most 345 ms, refusals immediate |
| 500 ms stall at 100,000/s, capacity 150,000/s | No refusal, latency at most 508 ms |
| One item in five stuck, at 25,000/s | No refusal, the others at most 6.3 ms |

Real, with `--node-cpus 2 --gateway-cpus 1`, so that refusals compete with signing for the gateway's one core.
Each row is a fresh cluster, measured for 6 s after a 3 s warm-up:

| Goodput at 55,000/s offered | At 150,000/s | Ratio | Peak memory of one gateway |
|---|---|---|---|
| 32,570/s | 31,352/s | 96% | 540 MiB |
| 49,192/s | 42,948/s | 87% | 366 MiB |
| 43,887/s | 35,568/s | 81% | 710 MiB |

## What remains

- In the first 2 s an overload cannot be told from a failover, so transfers then wait up to 750 ms before they
  start. They hold no locks meanwhile. That queue also causes the peak of memory.
- A refused transfer is still decoded, which is most of what it costs.
- When more than about a quarter of the transfers were stuck, the others queued ([stalled-transfers-refuse-others.md](../bugs/stalled-transfers-refuse-others.md)).
- There is no fairness between clients, and gateways share capacity in proportion to what each already has.

## A wider window, and refusals in the client

On separate machines p50 was 50 to 100 ms, and 162,277 calls failed in one run of ten pauses. A repeat showed p99
rising to 150 to 250 ms, while the tail's leader ran on a host with 35% steal time. The window is a latency target:
once latency exceeds it for any reason, the window shrinks to its minimum although less load does not help. That is
the likely cause; the failure itself was not reproduced with the old binary.

| Model: 24,000/s, capacity 40,000/s, latency rises from 50 to 220 ms | Refused |
|---|---|
| Window of four times the latency seen while nothing waits, from 200 to 400 ms (`3b921d1`, removed by `5f51a08`) | 147,480 of 240,000 |
| Fixed 400 ms | none, but a small call waits over 500 ms behind a full batch |
| **Fixed 300 ms**; an item is stalled after 500 ms | none |

The adaptive window learns nothing while calls wait, which is exactly when it is needed. Overload now also requires
that some call has waited 750 ms, so a backlog that drains slowly causes no refusal. With both, the same ten pauses,
twenty kills, and a destroyed node followed by a killed gateway at a p50 of 100 ms had no failed call.

At three times capacity on 8 vCPUs, the load generator took 15% of the machine and receiving calls another 4%, mostly
for calls that were refused. Against a run at 1.1 times capacity, goodput was 84%; against the capacity of the empty
store, 73%. The Go client now sends a gateway that keeps refusing three calls per two final results.

| Transfers/s in six alternating pairs of 15 s | | | | | | |
|---|---|---|---|---|---|---|
| Without | 55,983 | 56,280 | 51,492 | 75,775 | 68,774 | 64,977 |
| With | 57,066 | 56,322 | 57,704 | 83,187 | 70,322 | 77,476 |

The first version (`a442189`, replaced by `7906b81`) stopped a stream until its refusals were repaid. Refusals arrive
late and in bursts, so the cluster was idle for seconds, and goodput fell by a third or more.

Writes and reads get equal windows, so under overload `mixed` keeps 97% of its transfers but only 60% of its reads.
[overload.md](overload.md) removes that, and tightens the client's throttle.
