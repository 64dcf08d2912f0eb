# The upgrade from storage format 3 deleted archived request rows

- **Found by:** the independent data path test, a model. The independent history test saw the differing checksums.
- **How it showed:** after the documented upgrade from 9867983, 249 to 350 of 1,140 retried keys paid again, without any fault. Replicas of the cold range that spans accounts and requests had different checksums, so it was not repaired.
- **Cause:** format 3 has one list of masks for the whole archive, and format 4 one for each of its two regions. `findRuns` ended a segment of the account region at the bound of a mask, which could lie among the requests.
  Scans then omitted request rows, and the garbage collection deleted an sstable whose account rows had been merged.
- **Fix:** each result of `findRuns` ends with its region.
- **Test:** `TestMasksOfStorageFormat3HideNoRowOfAnotherRegion`; the script `upgrade-keeps-archived-rows`, from 9867983 and from 0ed8e51.

## Ledgers that have already lost rows

This is the first version of the repair; its [outage and exemptions](archive-repair-stopped-posting.md) and its [lost cancellations](lost-cancellation-of-first-release.md) were fixed later.

With that fix alone, 353 to 418 keys still paid again. `internal/domain/archiverepair` unites the replicas, restores the remaining rows from the evidence table, and has the key indexes rebuilt if two replicas lacked a row.
It uses only operations that 9867983 knows, so it needs no cluster version and no storage format.

- **Test:** the tests of that package, `TestRebuildReplacesPartitionsFromAnIncompleteArchiveOnce`, and the script `upgrade-repairs-lost-requests` with one damaged replica, with three, and with indexes that were built from those.
- **Cost:** on such a ledger an upgraded gateway posts nothing for about 90 s per million outcomes, unless it sets `trust_key_index`. Every gateway reads one journal head before its first transaction.

| Rejected | Why |
|---|---|
| Refuse for good a key that the index has and the archive lacks | The index has 50 bits of each digest, so it would refuse 0.01% of new keys per year of age. It also misses an index that was built from damaged replicas. |
| Trust the key index during the repair by default | That was the first version. A node builds its index from two cold replicas, which may both lack a row, and no file records that it did. The setting remains for ledgers that cannot wait. |
| Post once every key has been looked up | That was the second version. The independent upgrade test, a model, showed that those lookups reach only the leader's index: with a voter down, a follower with a bad one became leader, and 195 to 898 of 1,200 keys paid again. If two replicas may have lacked a row, gateways now wait until the nodes have dropped their indexes, even while a dead voter holds the repair up. |
| Check the evidence only once | The same test paused the only intact replica during the first stage, let it answer the lookups, and then erased it. The repair completed without the rows. After a silent replica, the evidence is now checked again once all are equal. |
| Refuse on the cold replica instead of the gateway | It would protect old gateways too, but needs replicated state, and thus a cluster version. |
| Write the restored rows to the hot range, whose next period would add them to the index | No operation of b2df62df stores a row with old timestamps in a complete range. |
| Read the sealed log | Sealing needs the gateway's certificate, whose request key the repair blocks. The evidence table also has the refusals and cancellations. |
| Repair only stores that have the markers of both formats | A snapshot passes the loss to a new store, and the old one may be gone. A cluster is exempt only on evidence that it never ran b2df62df. |
| Let the outvoted replica wait | The outvoted one may be the intact one, but all its rows except the cancellations and refusals of format 1 follow from the evidence. |

A cluster that b2df62df has created begins a needless repair if a gateway is upgraded before placement's leader, because only that leader knows the first cluster version. Nothing else records it, and guessing could pay twice.

**Not covered:** such a row of format 1 that all replicas have lost. The resolution of a lock that is older than the purged bound also trusts the archive, because it would otherwise stop sealing for the whole repair.

## Keys that have paid twice

Such a log breaks a rule of the verifier, so its audit, its state snapshots and its restore failed for good. The audit now lists those keys, and `--accept-repeated-keys` accepts them.
A record that acknowledges them in the log was rejected: a backup of a cluster that is already lost would lack it.

- **Test:** `TestRepeatedKeyIsListedAndPassesOnlyIfAcceptedAndStored`, `TestAcceptedRepeatedKeysAreListedOnce`, `TestRepeatedKeysAreVerifiedAndRestoredOnlyIfAccepted`, and the script `ledger-with-repeated-keys-is-restored`.
- **Cost:** an audit whose request rows differ from the log reads the log once more. A state snapshot no longer refuses a repeated key, which it saw only within one interval.
