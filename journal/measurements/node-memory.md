# The bound of a node's memory

## Problem

`memory_mib` sized the caches and buffers, and set Go's soft limit. With the key index and the filters of runs, the shares add up to more than
the whole, locks come on top, and a soft limit does nothing once the live heap exceeds it.

## Options

- **Smaller fixed shares** would leave most of a typical node's memory unused: a cold node has no key index and no account cache, and a young ledger a small index.
- **Caches that shrink** after each garbage collection, the choice. The block cache goes first, because the page cache backs it.
- **Refusing writes** would bound locks too. A request carries prewrites and commits together, and refusing a commit keeps its locks. Two full nodes would wait for
  each other, and a follower cannot refuse at all, so this was not built.
- **A limit on the gateways,** the choice for locks. Nodes state it in their answers to health probes. It is fixed, because a signal that memory is full would arrive after the burst.

## Measurements

Peak resident memory (`VmHWM`) of the largest node, in MiB. Real processes with three CPUs each, one gateway, offered 4 to 20 times what they
served, one run each, at a load average of 70 to 120 on 32 cores.

| Case | `memory_mib` | Before | After |
|---|---|---|---|
| `mixed`, 1.5 million accounts | 256 | 370 | 251 |
| The same with cgo, and glibc's default arenas | 256 | | 302 |
| `uniform` on four nodes; one is paused for 8 s, then another is replaced by snapshots | 256 | | 437; 269 |
| The same | 512 | | 449 |
| The same with cgo, one arena and `malloc_trim` | 512 | | 492 |
| `uniform`, 3,000 ranges per node | 512 | | 451 |

At 256 MiB the profile of a node above its bound had 110 MB of locks and locked accounts, for the transfers that the gateway had in flight.
The node logged its warning. A store of 30,000 sstables took 1.2 KB of heap for each, and reading all of them 2 MiB more.

## With the limit on writes in flight

Four nodes of 256 MiB and two gateways on one machine of 8 vCPUs, offered 250,000 `uniform` transfers/s for 36 s. One node was paused for 4 s, and then another for 8 s, beyond `replace_after`.
Three alternating runs each:

| | Without the limit | With it |
|---|---|---|
| Peak of the largest node, MiB | 316; 270; 293 | 251; **273**; 238 |
| Transfers/s | 18,500; 16,700; 15,600 | 19,500; 21,400; 17,400 |

The one excess was on the node that had been paused for 4 s. In a later run on a busy machine of 32 vCPUs, each paused node grew by 38 to 57 MiB after it resumed, to 278 and 290.
Two seconds after the resume the first had a live heap of 147 MB, with 20 MB of locks. The likely cause is the backlog of frames, whose limits do not depend on `memory_mib`.
A reserve for it would leave a node of 256 MiB no room for garbage, so the documented minimum stays 512.

## Reads of the archive

At twice the rate of `mixed` that an old ledger served, three nodes of 640 MiB were killed at 768 MiB. With a higher limit they reached 856 MiB. A heap profile had
300 MB in running reads of archived entries, with an iterator and a block per run, and 145 MB in waiting ones, at 14 KB each.
Since these reads are [bounded](../decisions/overload.md), 55,000 transfers/s of `mixed` left every node under 578 MiB.
