# Range recovery

**Problem.** Two simultaneous deaths stop some range with a chance of 4% at 600 nodes, and the only remedy was a restore of the whole bank.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Rebuild the range, or complete the survivor? | Complete it: the work grows with its lag | A rebuild reads the whole log, because keys are hashed |
| How does the survivor take over? | A committed entry of a much later term, stepped into the Raft library | Rewriting its metadata offline needs a restart, and a second path to durability |
| Where is the progress? | In the descriptor, which snapshots, splits and routes already carry | A gateway that keeps it cannot crash; the state machine's saved state is invisible to `status` |
| The survivor's uncommitted entries | Kept, except in account ranges | Dropping all loses the last records of a tail that did not lag. Keeping all lets a deposed leader number an entry before one that only the others had. |
| Records that the tail's survivor lacks | The backup, and 32 MiB of the newest records in each gateway: 20 ns per transfer (`BenchmarkRecentRecords`) | The backup alone trails by 2 s, so under load every lagging tail meant a restore. Accounts and request rows have neither the reference nor the signature, so a record built from them would be a guess. |
| An attempt that no secondary shows as committed | Rolled back and listed | It has no commit timestamp, and its client may have been told of a refusal |

## What failed

- 13 of the first 60 simulation seeds stopped at a scan of the request table: the journal, the archive and the tail share a copyset, so the scan needed
  a period that only the replay could supply. Ignoring the coverage then hid lost commits whose rows were purged. The replay now ignores it only if the
  evidence table is complete up to the purged bound.
- With real processes, a survivor without any head of the log sealed a new one at version 1, which gateways with a cached head ignored forever. The versions now rise after sealing.
- An incomplete range first replicated the writes that it rejected. In one seed of 18, 600 such entries a second kept its learners behind its log for good. The leader now answers them itself.
- A replay without a backup, followed by one with it, would have skipped the earlier records silently. Reading the code found that; the first replay is now refused.
- The first five seeds passed with the replay of cold entries removed, and those of the deposed leader without the erasure of its request rows. The latter had cut no link, because it named the nodes by address. Each got a directed test, which fails without that code.
- Retiring a lost store at its first contact with a peer was not enough. Two that were only cut off kept their majority, and a gateway with their old route read an old balance with a fresh timestamp, in 4 of 6 seeds. No test had brought both back. Routers now reject such routes.

## Not done

The replay is sequential on one gateway. The assumptions of this first design failed: see [the watermark](../bugs/recovery-watermark.md), [time windows](../bugs/recovery-time-windows.md),
[silent sources](../bugs/recovery-silent-sources.md), [unconfirmed rows](../bugs/recovery-unconfirmed-rows.md) and [the unchecked log](../bugs/recovery-unchecked-log.md).
