# Sealing a million records a second

## Problem

On separate machines with a 4 ms round trip, one tail at 100,000 transfers/s made the sealing lag grow to 9.7 s in 45 s.
With many tails the sealer had fallen behind at 500,000/s. It received each record, about 300 bytes, only to hash it. It read
pages in groups of eight, waited for the slowest, and read nothing while it built the tree and appended.

## Roofline

| At 1.2 million records/s | Before | Now |
|---|---|---|
| Into the sealing gateway | 343 MiB/s | 46 MiB/s, of which 37 are hashes |
| Limit of a 100 MiB/s link | 0.35 million/s | 2.6 million/s |
| Leaf hashes, about 0.3 µs each | On that gateway | On the leaders of the tails, outside their loops |
| Sorting and tree hashes, about 0.4 µs on one core | Between two scans | During the next scan; limit 2.5 million/s |

## Measurements

`BenchmarkSealingLag` runs the sealer against the real state machines in simulated time, with a 100 MiB/s link. A job of the
gateway takes its measured CPU time. Here each operation takes 40 ms, to represent loaded machines. The table has the highest lag in
the twelfth second, from one run each. An unloaded sealer's is about 1.3 s.

| Design | 100,000/s, 1 tail | 250,000/s, 1 tail | 1,200,000/s, 8 tails | Longest queue on the link, at the last rate |
|---|---|---|---|---|
| Before | 2.7 s | 8.1 s | 10.4 s | 279 ms |
| Hashes from the leader and overlapping appends, but one interval at a time | 5.4 s | 9.3 s | 8.2 s | 12 ms |
| Hashes from the leader and concurrent intervals, but no overlap | 1.9 s | 2.5 s | 6.1 s | 55 ms |
| All three | 1.6 s | 2.0 s | 2.3 s | 55 ms |
| **Chosen:** also 1 ms per page between a round's first requests | 1.6 s | 2.0 s | 2.3 s | 18 ms |

With all three, the lag in the eighth second was 1.6, 2.0 and 2.4 s, so it does not grow.

Nine simulated machines with a 4 ms round trip served 100,000/s of `peak` with p50 and p99 of 34.0 and 56.5 ms before, and of
31.7 and 49.2 ms with all three changes, in one seed. [scale-out.md](../measurements/scale-out.md) has the later runs on separate machines, which led to the parallel sort.

## Options that were not built

- **Several gateways seal disjoint times.** The position of a leaf depends on the count of all earlier ones, so they would need a second
  protocol. It would pay only above 2.5 million/s.
- **Leaders return subtrees.** Commit order interleaves the tails, so no tail holds a subtree.
- **Leaders store each hash.** Three replicas would compute it on the transfer path, and every row would grow by 32 bytes.
- **A parallel sort and parallel tree hashes.** They use half a core at the target.

## Wrong guesses

- "The round trip is the cause." The nine simulated machines kept a lag of 1.25 s with the old sealer, and so did the benchmark nearly, at 10 ms
  per operation. The lag needs slow operations or a busy link; the 9.7 s were not reproduced.
- "Fewer bytes are enough." A page has at most 4,096 rows, so one interval at a time was slower than the old code on one tail.
- The benchmark first gave each job its elapsed time. On a machine with seven runnable threads per core, the lag at 1.2 million/s was then
  4.8 s after 8 s. The sealing gateway needs a free core at that rate.
- In five minutes of seeds, the simulation did not notice a sealer that passes an incomplete interval, because its pages are never full.
  `TestEveryHeadIsThePrefixAtItsTimestamp` does, in six of its eight seeds.
