# `accept-data-loss` let ranges serve without their lost entries

**Found by** the independent test of suspected bugs, a model, and the independent test of the operator's tools.

**How it showed.** A transfer was `COMMITTED` without its postings, a key paid twice, the signed log forked, and 60 of 90 records were unreachable. `range recover` did the same to a range that merely waited for one of its stores.
Accepting a `conflict` left every range without a majority.

**Cause.** Excluding a store cleared the floors of the replicas that waited for it. Each range then went on by itself from an older state.

**Fix.** Such replicas stay blocked, and only a force ends that. The command runs the whole range recovery on them, and refuses a `conflict`, in which two histories have answered clients.

**Test.** `TestOperatorAcceptsLossOfDamagedEntry`, `TestAcceptedLossEndsWaitAndExcludesAbsentStore`, `TestReturningVoterKeepsLostEntriesAndStopsRange`.

**Cost.** The command takes as long as a recovery, copies each range again, and prints that report. After the API call alone, the ranges are incomplete.

**A bug in the first fix.** The command lacked the flag `--key`, so `--backup` panicked. The independent review, a model, found it.
