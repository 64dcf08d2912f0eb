# A range could lose its last usable key index during a repair

**Found by** the independent test of the fixes of the archive repair, a model, as two leads.

**How it showed.** One run with moves, crashes and a distrusted store refused nearly all new keys until the repair ended. Its cause was not isolated. Reading the code gave two candidates, and a simulation showed the first.

| Cause | Fix |
|---|---|
| The index check distrusted a silent store if any other member answered, even one without an index. After 10 s of any failure, a brief silence sufficed. | Each range that the step reads must have another index, and the 10 s count for each store. |
| An index that had missed a period got it only from a peer with a whole index. | The cold ranges supply the periods that were frozen after the repair's start, which have lost no row. |

**Cost.** The check waits for a silent node that has the only index of a range, until it returns or is replaced.

**Test.** `TestSilentNodeWithTheOnlyIndexIsNotDistrusted`, `TestIndexTakesOnlyThePeriodsAfterTheStartOfTheRepairFromTheArchive`.
