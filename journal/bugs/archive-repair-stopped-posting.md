# The archive repair stopped posting for weeks, and was skipped after an erased node

- **Found by:** the independent tests of the upgrade, of recorded histories and of the operator's tools, all models. These are gaps in the [archive repair](upgrade-deleted-archived-requests.md).
- **How it showed:**
  1. Upgraded gateways posted nothing until the stages had run: 90 s per million outcomes, and until the end of the repair if two replicas had lacked a row, even beside a dead node.
  2. No repair began if the only node of b2df62df [had been erased](archive-repair-skipped-after-erased-node.md), unless the operator set `force_archive_repair`.
  3. One timed-out read of the repair's head counted as "no repair has begun". A gateway then marked the repair complete, and 229 to 401 of 1,200 keys paid again.
  4. A gateway that was upgraded before the nodes repaired a cluster that b2df62df had created.
  5. A restarted gateway of a repaired cluster failed lookups while the journal's range was down.
- **Cause:** the key indexes were proven only indirectly, by showing that no two cold replicas had lacked a row. That takes two paced random reads per outcome. Its cost was also the reason to exempt clusters on weak evidence.

## Fix

| Case | Change |
|---|---|
| 1 | The **index check** scans eight intervals of the evidence table concurrently, and sends each page's keys to the index of every replica, with a new read that needs no cluster version. Gateways post after it. Only a node whose index lacks a key, or that stays silent, discards its index. The rebuild of all indexes, and its pause, are gone. |
| 2, 3 | Only the cluster's first version exempts it. Every other ledger gets the same repair, as a **review** that posts from the start if no present node has run b2df62df. The setting is deleted. A failed read changes no state. |
| 4 | Only cluster version 5 stores details with an entry. If the ledger's first outcome has them, the gateway posts as in a review, and leaves the decision to an upgraded placement leader. |
| 5 | A gateway saves its state in the file `archive-state`, and uses it only while it has read no head. |

## Cost

One run with a million transfers of `kalden bench --workload uniform`, three nodes and the gateway on four shared vCPUs:

| | Seconds after the gateway's start |
|---|---|
| First transfer | 4.1 |
| End of the stages, which it formerly awaited | 34.0 |

A direct upgrade now has the background load of the check and the stages.

## Why an exposed ledger still waits

Take an intact ledger, and one in which all cold replicas have lost one sstable and all hot replicas have since built their indexes from them. They differ only in rows that are absent.
The evidence table alone has those keys, and it is ordered by time, so a proof of absence reads all of it. `upgrade-repairs-lost-requests --rebuilt-index` builds that second ledger.

| Rejected | Why |
|---|---|
| Post at once if the indexes of all replicas lack the key | It pays again in that second ledger. |
| Check a sample of the evidence | The newest runs of format 3 are lost first, which can be a millionth of a large ledger. |
| Compare the size of the index with that of the log | Refusals and cancellations are not counted anywhere, and prefixes collide: about 40 times among one day's keys. |
| Tell from the files how an index was built | A merge leaves no trace of it. Only the node's log does, which the manual now names for `trust_key_index`. |

**Not proven during a review,** until [a later fix](review-accepted-undecided-keys.md): it trusts the indexes before their check, and accepts a key for which no replica has an index, or whose prefix another archived key has, because it would otherwise refuse 0.01% of the new keys per year of an intact ledger for weeks.
A key pays again only if an erased node of b2df62df has damaged two replicas and an index was built from those, or has damaged all replicas and the key has such a collision or no index.

**Case 4 remains** for a ledger whose first outcome is a refusal, a cancellation or a hold. No other state that b2df62df exposes shows its first version.

- **Test:** `TestNewKeysPostWhileLostRowsAreRestoredFromTheEvidence`, `TestIndexThatLacksAKeyIsDistrustedOnAnyReplica`, `TestSilentNodeIsDistrustedOnlyIfNoGatewayCanPost`, `TestIndexCheckReadsEachOutcomeOnce`,
  `TestFailedReadOfTheHeadIsNoAbsentRepair`, `TestGatewayUpgradedFirstBeginsNoRepairIfTheFirstTransferHasVersion5`, `TestSavedStateAppliesOnlyWhileTheHeadIsUnavailable`, and the script `upgrade-repairs-lost-requests`.
  `TestKnownBugUpgradedGatewayWaitsForTheIndexCheck` is an expected failure.
