# A power cut at a period's last page kept the archive waiting

**Found by** the review of the history check, a model. The independent test of replication and placement, a model, then saw it in 2 of 7 power cuts with short periods.
A cold range whose leader did not return kept waiting after `replace_after`, until `node trust-disks`.

**Cause.** The history check requires a period once the hot range's cursor is at its end. The archiver advanced the cursor as soon as the cold leader had committed the last page.
The followers had the page but not yet its commit index, so after the power cut neither applied it, and neither was complete.

**Fix.** Before that last advance, the archiver commits an empty write in each cold range of the span. The majority that syncs it also syncs the commit index of the pages, and any two voters include one of that majority.

| Rejected option | Reason |
|---|---|
| Require only purged periods | A purge may be under way, and no operation of cluster version 5 cancels it. |
| Count the entries that a survivor has not applied | They may be uncommitted, and be replaced after the check. |
| Advance only after the voters have confirmed the coverage | A replica applies an entry before it has synced the commit index. |

**Cost.** One more write per pass and cold range. The archiver of an earlier release keeps the window.

Placement can likewise record a membership change before a survivor has synced its commit index, which has [another fix](power-cut-at-membership-change.md).

**Test.** `TestPowerCutAtTheLastPageOfAPeriodNeedsNoOperator`.
