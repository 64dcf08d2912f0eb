# Waiting that load adds to replication

## Problem

At a round trip of 10 ms, a transfer of `bfd9a3f` took 7.3 round trips when idle and 8.7 at 25,000/s. A range had two entries in
flight, so a write waited for up to a whole replication before its own began, twice per transfer. A leader also applied only what its own log had synced.

## Options

The figures were taken afterwards, by undoing one change at a time. They are from the simulation, seeds 1 to 3, with p50 and p99 in ms:

```sh
go test ./internal/testing/simbench -run 'TestLoad$' -v -nodes 3 -gateways 2 -seed 1 -round-trip 10ms
```

| When an entry leaves | p50 | p99 | Entries per transfer |
|---|---|---|---|
| Two in flight, and more only of 32 KiB | 73.3, 71.9, 73.3 | 91, 85, 90 | 0.08 |
| At a sixteenth of the bytes in flight (`4f22747`, chosen) | 67.0, 66.4, 65.7 | 84, 83, 88 | 0.34 |
| At once | 65.7, 66.4, 65.7 | 75, 78, 79 | 0.64 |

Sizing gains 0.65 round trips. Sending at once has a better p99, but doubles the entries, whose CPU time the simulation does not model.

**Answering once the followers have synced** (`c108e2e`) changes nothing in those runs, where a leader's sync ends long before an acknowledgement
arrives. With `-round-trip 1ms -sync-time 4ms`, p50 was 22.1, 21.2, 21.9 against 22.1, 22.3, 23.0, and p99 36, 30, 35 against 35, 37, 39. That is barely
above the noise. It stays, because it removes a condition, and hides one slow sync of a leader.

**Sending once per step** (`21d688c`) has no established gain. With real processes on loopback, `mixed` at 25,000/s had a p99 of 14.1, 13.3, 14.5
against 16.7, 15.3, 14.2 ms, and the nodes used 323, 296, 283 against 277, 288, 264 µs. In the simulation it loses: p99 84, 83, 88 against 77, 76, 76. Both forms are one line.
That commit also ran small rounds on the loop, which was [undone](../measurements/failover-time.md#the-loop-waited-for-the-disk).

**Sizing the Go client's batches by its calls in flight** saved the client 0.5 to 0.9 µs at 200,000/s. Its p99 was 39, 145 and 655 ms on a busy host, where the
unchanged client had 154, 119 and an overload. That decides nothing, and it was not kept.
