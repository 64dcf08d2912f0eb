# A restart beside waiting history stopped transfers

**Found by** the independent test of replication and placement, a model. After a power cut with one dead server, a second node died, and the processes of the two surviving voters of the archive restarted.
All ranges waited, although those with six voters had caught up and committed since the power cut.

**Cause.** That a replica had caught up was known only in memory. One waiting history range keeps its store untrusted, so the restart counted as another reboot. Only two trusted answers remained, and three are needed.

**Fix.** The volatile anchor lists each replica that has caught up, after the log batch that makes this durable. The next process trusts those replicas if the log ends at the anchor's counter, which is the condition for a whole store.
Any other start discards the list, and so does an earlier release. A split passes the trust to its right side only if it follows the catch-up: an earlier one is applied again after a restart, and its right side may still be waiting.

| Rejected design | Obstacle |
|---|---|
| Trust the store once all but its history has caught up | It needs placement's list with each range's class, and helps no other waiting range. |
| List the replicas that wait | A snapshot can create a replica between two log batches, which would then be trusted. |

**A regression.** The first version appended the list to the anchor's own file. An independent test of range recovery, a model, showed that the previous release then ignored that file after a rollback,
so that each of its restarts counted as a reboot. The list now has a file of its own, and `TestCatchUpsAreAppendedRecreatedAndDiscarded` checks the anchor's size.

**Cost.** An untrusted store visits its replicas at each tick, and syncs one more batch in a tick in which some have caught up. The list takes 24 bytes of `/dev/shm` per replica. No durable format changes.

**Checks.** The [quorum model](../decisions/six-voter-rules.md#results) now restarts the restored voters. On real processes, two nodes that had caught up were set back to images that no running peer could detect, with and without a reboot, and restarted twice.
In both runs no hot range was trusted, no balance was served until the current voters returned, and nothing was lost.

**Tests.** `TestRestartBesideWaitingHistoryNeedsNoOperator`, and `multiraft/catch_ups_test.go`, whose four tests each catch one deliberate bug.
