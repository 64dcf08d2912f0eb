# Warming the account cache

**Problem.** After all nodes had restarted with cold caches at 60,000 transfers/s, the cluster ran below half that rate for 15 s.

**Cause.** The leaders are elected within 0.5 s. Each replica then replays its unflushed log, without outcomes, and reads the account of every prewrite at random. New transfers do the same afterwards.

## Attempts

Three nodes on four shared vCPUs had 6 million accounts, under `uniform` at 15,000/s. All were killed and restarted at once. A model in the file system, which is not in the repository, gave each a disk of
5,000 operations/s of up to 128 KiB, shared with the log, behind an empty page cache. The length of the replay varies with the time since the last flush. The runs of the last row followed the others, instead of alternating with them.

| Seconds below half the rate | Runs |
|---|---|
| No warming | 8, 9, 18 |
| A leader scans its range after 256 misses | 9, 11 |
| **Any replica does, and first prefetches its runs** | 6, 4 |

- **The first version gained nothing.** A leader serves only after the replay, so its misses came too late. Each step of its scan also waited behind hundreds of random reads.
- **On the machine's own disk there was no difference,** because the restart and the processors were the limit.
- **The scan runs beside writes.** Each shard of the cache counts, in 64 stripes, the accounts that it drops. An account that is absent, in a stripe without a loss since the snapshot, has not been written, or is still locked.

Reads yield meanwhile without a rule of their own: each job that loads the accounts of transfers takes one of [their slots](detached-pages.md).
The scan helps in proportion to the accounts that fit: where the cache holds a third of them, only the page cache covers the others.
