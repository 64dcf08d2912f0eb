# A follower needs snapshots without end

- **Found by:** reading the code; [many-ranges.md](../decisions/many-ranges.md) left it open.
- **How it showed:** a follower whose link carried five times the rate of the writes never caught up, because the writes during one snapshot exceeded the retained log.
- **Cause:** a leader kept entries only in memory, and a snapshot takes time in proportion to the range, which memory does not bound.
- **Fix:** entries that a compaction drops while a member needs them after its snapshot go to files, with a checksum each. The leader sends them as ordinary appends, so followers of earlier releases need no change.
- **Test:** `TestFollowerCatchesUpDespiteWritesDuringItsSnapshot`, `TestDamagedBacklogCostsOnlyAnotherSnapshot`, `TestBacklogEndsWithItsFollowerOrItsProcess`.
- **Cost:** temporary disk space on the leader, up to twice the snapshot and two write-back buffers and logs. None while the log suffices.

## Rejected options

- **Keep more in memory.** It breaks the memory bound for a large enough range.
- **Slow the writes.** One slow follower would then delay a healthy quorum.
- **Read the store's log files.** They mix all ranges, so one snapshot would hold back the truncation of all of them, and each read would scan them all.
