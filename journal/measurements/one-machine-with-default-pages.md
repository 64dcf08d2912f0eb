# One machine with default statement pages

The headline figures set `amounts_only`, which a banking app cannot use. [The manual](../../docs/reference/performance.md) now has figures of `20b3cd89` with default pages.

The release `9867983` (with `--entry-details`) and `20b3cd89` ran `kalden bench --workload mixed --rate 25000 --accounts 200000 --duration 12s` alternately on 32 vCPUs.
Each used its own default number of gateways, 3 and 4. Every run was verified, and no call failed.

| Three runs in order | `9867983` | `20b3cd89` |
|---|---|---|
| Transfers: p50, ms | 17.2, 7.1, 7.7 | 12.6, 8.8, 9.5 |
| Transfers: p99, ms | 179, 17, 63 | 25, 15, 17 |
| Reads: p50, ms | 9.3, 3.1, 3.8 | 8.4, 6.5, 6.5 |
| Reads: p99, ms | 902, 16, 382 | 20, 12, 13 |
| CPU per transfer, µs | 411, 490, 459 | 290, 238, 259 |
| Disk bytes per transfer | 5,007, 5,868, 5,842 | 2,751, 3,590, 3,613 |

At the median of the runs, CPU time fell by 44% and disk writes by 38%. The p50 rose by 1.8 ms for transfers and by 2.7 ms for reads. These runs do not isolate the cause.

The host was busy at first: the vCPUs waited for it for 100 s in total during the release's first run, and for 0.2 s during each other one.
During the three rounds of `20b3cd89`, which lasted 412, 412 and 75 s with all their loads, they waited for 160, 31 and 2 s.
In the first round, `mixed` at 150,000/s was overloaded and 26,806 calls failed. The host is a likely cause, but the wait was not measured per load.
