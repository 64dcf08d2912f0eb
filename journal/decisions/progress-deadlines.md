# Deadlines for progress

Several faults stopped all transfers while every heartbeat went on. In each, something waited without a deadline.
The figures are single runs on a busy 32-core machine, with real processes unless they say otherwise.

| Fault | Before | After | Mechanism |
|---|---|---|---|
| One sync of the rows hangs | No commit for 56 of 60 s | Stall of 1 s | Hand over the blocked leaders, then go silent |
| A proxy stalls its connections | No new connection in 30 s | Healthy after 2 s | Acknowledgements in the transport |
| Standard error is not read | All transfers stop | 34 of 34 commit | A bounded queue that drops |
| A link is cut, and a gateway dies | 360 locks after 45 s | None | Requests take a third node |
| Request ranges are down, and four gateways restart | 2 to 4 commit nothing | All commit | Active keys in the head of the log |
| A rebuild of 54 MB at 20 Mbit/s | Never ends | 26 and 31 s, of which the link needs 22 | A window that follows the delivery time |

## Options

- **Flush.** Silence after 700 ms, as for the log, would be simplest. But a saturated cluster can fill its buffers on all nodes
  at once, and would then lose all its leaders. A transfer of leadership costs little when it is wrong, so it comes first. This was reasoned, not measured.
- **Connections.** `TCP_USER_TIMEOUT` ends at the proxy. Closing whenever the failure detector says "down" would also close
  a slow link in the middle of a frame, and miss the connections without heartbeats. The transport counts bytes instead.
- **Revocation.** A list of revoked signing keys in the head would lack those that the previous binary sealed, and so be wrong.
  A list of active keys can only be incomplete, which costs availability. The first version listed key IDs, and a test showed
  that a checkpoint key could then sign records; the head now has each certificate's fingerprint.
- **Snapshots.** A sender had 4 MiB in flight, 1.7 s of that link, and sent it again every 300 ms. Limiting the *reads* by the window
  fixed the rebuild, but 300 small snapshots then took 140 to 209 flushes instead of under 30 (simulated), because the size of a chunk is
  unknown before it is read. The window therefore limits only the sending.
- **A lock in doubt.** Its account's later entries cannot be numbered, and took 731 MiB per hour at 3,000 per second. Keeping them only on disk
  would keep the account writable, but needs numbering in steps and reads that merge both forms. The account instead stops at 131,072 entries.
