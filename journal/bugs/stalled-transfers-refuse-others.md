# Transfers that waited for one range caused refusals of others

**Found by** the review of the journal for known bugs, a model.

**How it showed.** In the admission model at 25,000 transfers/s, half of which get no answer, the other half was refused as overloaded.

**Cause.** The window is 300 ms of completions, and a stuck transfer counts against it for 500 ms. Above three eighths of the load, those alone fill it.

**Fix.** The work that stalled in the last 500 ms estimates the part of the active work that will stall too, and is not counted. That applies only while other transfers
complete quickly and no stalled one has been served for a second. Without the second condition, the backlog of a busy range grew beyond the window (11,750 for 8,192).

**Tests.** `TestStalledTransfersRefuseNoOthers`, `TestBacklogOfABusyRangeStillFillsTheWindow`.

**Cost.** More stuck transfers are in flight, within the same limits of memory. Transfers that are answered after over 500 ms still count as load.
