# A postdated import was booked outside its statement

**Found by** the independent connector test, a model.

**Symptom.** An entry whose original time followed its commit was listed in the earlier period, with a booking time after the end of that period.

**Cause.** The bisection assumes that booking times ascend and never follow commits. A later ordinary transfer can commit before such an original time, so a wider search cannot repair it.

**Fix.** `kalden import` refuses any future time; it allowed an hour. An entry that the API or an earlier release has postdated is booked at its commit.

**Test.** `TestPostdatedEntryIsBookedAtItsCommit`, `TestImportPostsNoRowOfAnotherFileAgain`.
