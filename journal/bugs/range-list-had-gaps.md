# The list of ranges had gaps without saying so

**Found by** a model that reran the scripts of earlier finds: one had no verdict in half its runs.

**Symptom.** Just after a cluster's start, `GET /v1/ranges` lacked ranges that already served transfers. A selector with the ID of such a range got `NOT_FOUND`.

**Cause.** Placement learns ranges from the nodes' reports, and its directory was returned as it was.

**Fix.** A page with a gap waits up to 2 s for the reports, and then has `is_partial`. An error would hide the other ranges during an outage. An unknown ID waits while the directory has a gap.

**Test.** `TestRangeListWaitsForUnreportedRangesOrIsPartial`, `TestIncompleteDirectoryDeniesNoRange`.

**Cost.** One field, and that wait.
