# Huge pages, and memory that the host has not backed

## Problem

On a freshly started virtual machine, nodes logged loop pauses of 50 to 90 ms that were nearly all system time, with only 10 to 90 page faults. The first touch
of a huge page takes up to 10 ms there. One thread faulted the heap in ahead of its growth, but it began only after the first collection, and the heap outgrew it at high rates.
The first `peak` at 200,000/s on each machine had a p50 of 163 ms or more.

`57908fe` removed huge pages for another reason: the kernel keeps all of a huge page of which the runtime releases a part, which took 30% more than `memory_mib`.

## Options

`peak` with a million accounts, alternating; p99 in ms and the nodes' CPU time in µs. For fresh memory, another process held the pages of the earlier runs. That host was busy.

| Heap | Fresh, 170,000/s for 4 s: p99 | CPU | Used before, 200,000/s for 5 s: p99 | CPU |
|---|---|---|---|---|
| Small pages | 485, overloaded | 88, 85 | 141, 51, 426 | 68, 67, 65 |
| Small pages, faulted in ahead | 46, 45 | 76, 77 | | |
| Huge pages, faulted in ahead (chosen) | 38, 31 | 75, 68 | 43, 76, 38 | 65, 60, 58 |
| The same with cgo | 414, 42 | 83, 67 | | |

Up to four threads now fault in three times the heap's growth so far, one huge page per call. Faulting ahead gains most of the latency, and huge pages about 10% of the CPU time.

**Not solved:** with huge pages, fresh nodes still logged two to five pauses of 50 to 80 ms per run. They were not in the measured seconds, whose
longest latency was 42 to 62 ms, and so are presumably in the burst of account openings. The bad run with cgo was not explained.

## Released parts

We expected the runtime, which releases the highest addresses first, to spare the lowest 60% of the heap. It did not: with 1,024 MiB at 100,000/s, 310 of
the three nodes' 799 huge pages were partly released after a minute, and hid 240 MiB. `MADV_COLD` splits exactly those pages, so a node now applies it after collections.
