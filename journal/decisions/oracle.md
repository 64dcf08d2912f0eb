# Timestamp oracle

## Problem

Every transfer takes two timestamps and every read one. They must be unique and in real-time order
across processes and leader changes, with no assumption about clocks. The targets are 1,000,000
timestamps/s to eight processes, and a stall of at most 150 ms after the leader is killed or 500 ms
after it goes silent.

## Choice

The Raft group replicates only a limit. An allocation is a quorum-confirmed read that counts up in
the leader's memory below the applied limit. A new leader starts above that limit and defers reads
until its own limit is applied. The oracle is an ordinary range, so it has no failover code.

The alternatives below were rejected by reasoning; none was built or measured.

| Alternative | Why not |
|---|---|
| One Raft write per batch | Adds a log sync to both timestamp requests of every transfer. |
| A leader lease | Safety would depend on clocks. |
| New limit = last timestamp + 1 s | Each failover adds a second: 500 quick failovers put timestamps 8 minutes ahead. The limit is instead the greater of clock + 1 s and last + 2^22, and 2^22 ns is shorter than an election. `TestRepeatedFailoversDoNotDrift` checks this. |
| Read the clock when a deferred read resumes | If a commit takes longer than the window, the clock is past the new limit every time and no read completes. The clock is read on arrival. |
| Prefetch timestamps in the client | A prefetched timestamp can be below an acknowledged commit. |

The client sends one batch per loop batch, with at most four in flight, so that a caller does not
also wait for the previous round trip. Four is a guess that was not compared with other values: the
closed-loop callers of the benchmark all share one batch.

## Measurements

    go test ./internal/kv/oracle -run '^$' -bench Cluster -benchtime 10x

Five node processes and eight client processes, each with `GOMAXPROCS=2`, over loopback TLS on one
32-vCPU AMD EPYC machine that other work shared (load average about 20). Each client has 512
closed-loop callers, which are callbacks on its loop. Each call gets one timestamp and checks its
order within the process. A trial is a new cluster, 1 s of warmup and 3 s of measurement. There is
no transfer load.

| Fault | Trials | Timestamps/s | Longest call of a trial |
|---|---|---|---|
| None | 3 | 5.9 to 6.2 million | 6 to 9 ms |
| Leader gets SIGKILL | 10 | 4.2 to 6.2 million | 7 to 20 ms |
| Leader gets SIGSTOP | 10 | 5.2 to 6.7 million | 319 to 337 ms |

The rate is 4,096 callers divided by a round trip of about 0.7 ms, so it is not the oracle's limit.

An earlier SIGSTOP series ended in its seventh trial, before any signal was sent, because the client
reported no leader. `Router.GetRoute` omitted a leader that it knew only from a successful response.
That was fixed; the six completed trials took 322 to 333 ms.

## Limits

- After a failover, timestamps are up to 1 s ahead of the clock and advance only by counting until
  the clock reaches them. A difference of timestamps is not a duration.
- Timestamps followed a majority of wall clocks that jumped forward, and never came back. See [ledger-clock.md](ledger-clock.md).
- After a second without requests, the first one waits for a Raft write.
- Order across clients under clock jumps is tested against a fake range in this package, not over Raft.
