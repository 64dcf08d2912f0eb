# Healing under load

## Problem

During repair and balancing 1 to 45% of transfers took over 50 ms, and on 8 vCPUs over 100,000 calls
failed. Overload caused elections, calls ended after their deadline, and the scheduler was never still.

`stallbench --log-directory` merges all logs with the client's latency per 100 ms. Most causes below were
found by reading which line precedes a spike. [docs/operations/failures.md](../../docs/operations/failures.md) has the current figures.
Apply, flushes and reads became cheaper at the same time, so only figures with a named variant are a change's own gain.

All machines are AMD EPYC virtual machines:

- **A:** the whole cluster and the client on 8 vCPUs, data on tmpfs, `--memory-mib 1500`.
- **C:** nine nodes (4 vCPUs and a disk each) in three racks, two gateways (8 vCPUs each) and a client, with
  round trips of 2 ms or more.

## The largest wrong guess

The repair target was not missed because of repair. On a quiet machine of 32 vCPUs whose memory had been
touched once, `3a963cc` already met it, as does `9a03283`. Three alternating runs, one trial each:

| Slowest transfer, ms | `3a963cc` | `9a03283` |
|---|---|---|
| `node-destroyed` | 64, 28, 30 | 27, 17, 64 |
| `nodes-added` | 70, 54, 62 | 39, 28, 46 |
| Return of the rack in `rack-cut-off` | 48, 56, 43 | 34, 40, 37 |

Under 0.1% were late in all of them. The earlier figures came from a machine shared with compilers, and from
virtual machines on which the first touch of memory takes 4 to 6 s per GiB. Nine nodes at 25,000/s keep about
ten vCPUs busy, so on A there is little left for repair: in the worst of three trials, 20% of transfers took over 50 ms in
`node-destroyed`, 4.7% in `rack-cut-off` and 9.9% in `nodes-added`.

## Causes

| Symptom | Cause | Fix | Effect |
|---|---|---|---|
| A node took 7.8 s to restart | Reserving the heap for huge pages was one allocation, and Go clears all of it if its first page was used before. A test program hit that in half of its starts. | Blocks of 4 MiB | 20 restarts on C took 0.3 to 2.2 s |
| Live peers were suspected under overload | Most suspicions came within half a second of a split. Reopening the state machine scanned the tombstones of all locks ever flushed: 34 to 180 ms on each replica at 120,000/s, and about 400 ms on A. | `Close` passes the keys of the held locks to `Open` | 18 suspicions in 450 s became none in 420 s |
| Ranges moved when a rack returned | Its first node made the rack count as live, and the others were then past `replace_after` | They get `replace_after` from that moment | No copy in the model |
| 56 moves in ten steady minutes | Each new tail pushed its node's other leaders away, and the old tail's node took them | The tail's load repels leaders but evicts none | Model, 15 splits: 225 other moves became none |
| Leaders moved during a short outage | The 8 s filter counted while a node was heavy, which some always are | It counts while a particular move is worthwhile | Model only |
| Calls ended up to 1.1 s after their deadline | Three costs that grow with the waiting calls, below | | 5,016 ms and 5,088 ms at worst in three trials on A |
| A new leader answered late | A follower that had stored its backlog counted as caught up before it had applied it | Followers report that lag | Shown by tests; not measured |

The costs during an outage, on A:

- The client sent each call about 25 times and visited every waiting one each tick. With a retry budget and
  buckets by time, three trials of `oracle-down` left 2,498 unknown outcomes; two had left 55,855.
- Expiring calls visited all that were in flight, under the stream's lock: 7% of the machine.
- Each read that expired on a node scanned all other waiting reads, on the loop: 10% of the machine.

The 21,333 failed calls after placement returned did not recur in six trials. Three nodes restart there, so
the cleared heap is the likely cause.

## Snapshots

A sender waited for each chunk's reply, so a full range needed 1,000 round trips. At 30 ms each, that would
explain the one repair that came 33 s late on 582 nodes; it was not repeated there. Four chunks are now in
flight. A store runs one chunk job at a time.

The guess was that snapshots take too much CPU time from transfers. From `3b5c182` to `9a03283` a store paused after
each chunk: as long as the chunk had taken, or seven times as long if the range had all its copies. That lost, and was
removed. `empty-disk` on A after 55 s of load, six alternating pairs, as median and worst:

| | Rebuilt after | Above 50 ms | Slowest transfer, ms |
|---|---|---|---|
| With the pauses | 14.8, 18.4 s | 5.6%, 43% | 375, 637 |
| **Without** | 11.5, 14.0 s | 4.5%, 44% | 161, 523 |

Installing or deleting a replica used to flush all others. That is needed only after a split. `nodes-added` on A at
20,000/s, nine runs of each variant on three machines, as median and worst:

| Variant | Above 50 ms | Slowest transfer, ms |
|---|---|---|
| `9a03283` | 4.4%, 11.5% | 222, 248 |
| Without the pauses | 4.1%, 14.2% | 218, 376 |
| With the whole flush | 3.2%, 16.7% | 235, 524 |

Neither change moves the median with these small ranges; only the worst runs differ. A new leader's cold caches
were another guess: a profile of the 200 ms after five failovers shows nothing but ordinary work.

A rebuild still takes about a fifth of the time in which 25,000 transfers/s wrote the data, against a quarter
at `fc1ef11` (one run). Sending sstables instead of rows would remove most of its CPU time, and was not built.

## Slow machines

Operation counts cannot show that a machine is slow, so nodes report how late their timers run. On C a healthy
node had 0.2 to 0.4 ms, one with 26% steal time 0.6 to 1.2 ms, and the worst 3.2 ms for a few seconds. 24 busy loops
beside a node gave 1.5 ms. The first limit, 5 ms, was a guess and is now 2 ms. The rule has moved a tail only in
simulated tests, and does not catch moderate steal time.

The first version let no recently overloaded node take a leader. If the load itself overloads one node after
another, the last then keeps everything; it may now return leaders to a node with less load.

## A killed process closes its sockets last

At 70% of capacity a kill stalled transfers for up to 149 ms, nearly all of it before any peer saw the connection
close. The likely reason is that the kernel frees a process's memory first, and that with cgo Pebble's block cache is in
small pages. Seven kills each, one run on a busy machine: peers noticed after 39 to 100 ms with cgo, and after 19 to
39 ms without it. The release is built without cgo, so the stall benchmark should be too.

## Separate machines

The longest gap of a `kalden bench` run at 25,000/s on C with ten faults, returns included. The builds used cgo.

| Leader of | Killed (ms) | Silent (ms) |
|---|---|---|
| The oracle | 91 (`84727ec`) | 343 (`84727ec`) |
| The tail | 88 (`52be43d`) | 443 (`84727ec`) |
| The merchant's range | **605** (`52be43d`) | 323 (`52be43d`) |

## Not explained

One of ten kills of the merchant's leader on C was followed, 3 s later, by 605 ms without a transfer of the merchant.
The range had two replicas up, no peer was suspected, and other ranges went on. A slow sync would fit.
