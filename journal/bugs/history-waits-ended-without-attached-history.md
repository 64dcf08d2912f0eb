# A history range resumed without the history that had been attached

**Found by** the independent test of the last fixes, a model.

**How it showed.** One archive replica was down during `restore-history`. After a power cut, a second returned on an image from before it, and the third returned late. The range resumed without any history, and its only full replica was deleted. Old reads were unavailable until the history was attached again.

**Cause.** The check for a complete survivor compared descriptors and periods. Attached history raises neither.

**Fix.** A survivor that lacks any history is not complete.

**Cost.** Until the history is attached, such a range waits for its dead server or for `node trust-disks` (`TestKnownBugHistoryRangeWaitsUntilItsHistoryIsAttached`).

Three ways to end that wait were rejected unbuilt:

| Option | Why it was rejected |
|---|---|
| A survivor is complete while the journal records no attached history | `restore-history` writes the pages first, and then repeats `ConfirmHistory`, which asks no range. If the power fails between the two, the range can resume on an image without the pages, and the confirmation still succeeds. The operator may then delete the only backup with those rows. |
| Both survivors lack the same history | That is also the state of the bug above. |
| The journal records the start of an attachment before its first page | Gateways of earlier releases attach pages without that record, so it needs a cluster version. |

One of two runs of the finder's control, whose second survivor was intact, waited for the third server too. The guess is that the power failed before that survivor had applied the last page.

**Test.** `TestVoterThatMayLackAttachedHistoryIsIncomplete`.
