# Ordinary faults of S3 ended restores and stopped receipts

**How it showed.** Five scripts against a mock server. A proxy's 404 made the writer believe that its lock was gone. One stalled response used up the 30 s of a call and ended a
restore. An expired token left a writer that failed every round and never exited. A server whose `If-Match` always fails passed the check at the start. A manifest that took 8 s to
store was refused as an old copy.

**Cause.** minio-go invents the code `NoSuchKey` for any 404 without an XML body, and its ten attempts shared one deadline. It also accepts any 200, so a maintenance page
counted as a stored tile; no script had shown that one.

**Fix.** The library makes one attempt. A transport below it turns every response that is not from S3 into a network error, and one loop above it repeats whatever is not known
to be permanent. The tests run outages of 8 and 30 minutes in virtual time.

| Question | Chosen | Rejected |
|---|---|---|
| Timeout | 10 s, tripled after each expiry up to 60 s | A fixed one either fails slow links or holds receipts for a minute after each stall. Measuring progress fails for uploads, which socket buffers hide. |
| Expired token | Exit, so that the supervisor supplies a new one | A chain of credential providers would contact addresses that the operator has not named. |
| `AccessDenied`, `NoSuchBucket` | Repeat for 15 s if the operation has succeeded before | Exiting at once would end a restore of hours on a brief denial. Repeating for minutes would hide a wrong key. |
| One object that always fails | The writer counts it as lost after twice 15 s, if another file answers before and after | With the general 10 minutes, its repair and all receipts would wait that long. |
| Removal | One attempt | A repetition would hold receipts for the sake of garbage. |
| Slow manifest | The writer records every 2 s in `slow-write` that it is still pending | A larger tolerance would accept older mirrors. Dating each attempt anew misses a single slow attempt, and loses the comparison that recognizes an applied write. |
| Slow probe of the store's clock | Repeat it once, and count from at most 2 s before its end | Counted from its start, a minute of retries dated the next manifest a minute ahead, and a restore accepted a copy of that age. |
| Reads of 5 to 10 s | A write may start for 5 s after the end of a renewal, but under 10 s after its start, when a takeover is possible. A removal keeps 5 s after the start. | That limit for all writes stopped the backup. Exempting immutable and conditional writes would still block `scan`, `lost` and `slow-write`. |
| SIGTERM during a slow manifest | The writer finishes that request and its records | A file that announces each manifest would also cover a kill, but costs a write per round and can be as late itself. The age of `checkpoint` proves nothing, because a detach and a round beside a stalled sealer keep that checkpoint. |

**Wrong guess.** At first `backup run` also repeated a denied request within its round. One denied `checkpoint` then kept it from storing any later bundle, which an older fault script
noticed. It now repeats the whole round for those 15 s.

**What remains.** If a write lands over 5 s after the writer's last record of it, and the writer is dead by then, the restore asks for `--moved`
(`TestKnownBugLateManifestOfAKilledWriterNeedsMoved`). A server that always needs 10 s to
answer a read lets no writer keep its lock.

## An outage between two rejections

The writer ends after 15 s of rejected rounds. An independent tester, a model, showed that a round which waited through an outage counted in full, so
one rejection before the outage and one after it ended the writer. Each round now counts as at most a second. Restarting the count after a long round
was rejected: a writer whose rounds are all slow would then never end.
