# Statement pages and archive reads failed at the bank's peak

**Found by** runs on separate machines before the release `0ed8e51`. The known issue had no diagnosis, and covered two of them: [pages that read their records](../decisions/statement-details.md#on-separate-machines), and [reads of the archive](../decisions/overload.md#reads-of-the-archive).

**Reproduction.** Three nodes, a gateway and `kalden bench --workload app --accounts 30000 --rate 6000` shared three cores. Each cell is one run of the same benchmark program.

| Load | `9867983` | This release |
|---|---|---|
| Default pages, for 30 s | 84,013 calls failed, the first with "too many statement pages wait for their records"; the pages' p50 was 4.1 s | None failed; 7.4 ms |
| `amounts_only`, for 60 s, with an archive period of 2 s | None failed; 5.2 ms | None failed; 6.9 ms |

**Pages.** Each entry's record was read from the one leader of the evidence tail. [Details in the entries](../decisions/details-in-entries.md) ended that before `b2df62df`, and that entry compares the change by itself.
Without the reads of records, the old release passes too. Entries that it wrote still need those reads. The test is `TestPageReadsOnlyTheRecordsOfEntriesWithoutDetails`.

**The archive.** This did not repeat with either release, nor with `mixed` at 10,000/s for 100 s. The suspected cause was a seek in every run, which [timestamp bounds](../decisions/packed-runs.md) have since removed (`TestOldPageTakesAtMostEightReads`).
That they end the timeouts is not shown, so the known issue keeps this half.
