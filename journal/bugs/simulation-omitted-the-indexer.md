# The simulation omitted the search indexer

**Found by** the independent comparison of the tests of two releases, a model.

**How it showed.** Only six seeds ran the indexer, which every real gateway runs. It also splits off the archive's range of three replicas, so the others never had that layout.

**Cause.** The indexer was off by default, so that the existing seeds kept their runs.

**Fix.** It is on in every simulation, and the traffic always has owner and external IDs. `OmitsIndexer` remains for the tests that start the indexer themselves, and for one that measures the other background tasks.

All random seeds passed. These scripted tests failed, and none had a wrong answer:

| Tests | Cause | Change |
|---|---|---|
| Four range recoveries | Placement undid the layout that the test had built, so the fault did not occur. They had passed by the luck of their seed. | Nodes refuse the moves of placement from `moveTo` until the victims die. |
| `TestRecoveryDecidesUnansweredVoidByPurgedCell` | The commit was not sent within the 10 ms that the setup allowed. | The setup waits for it. |
| Two expected failures of a restored cluster | One staged a record in a tail that its timestamp does not select. The other restarted a node before its first join. | Both setups were corrected. |
| `TestIdleClusterDoesNotScanForExpiriesEverySecond` | It counted all frames, of which the indexer adds 220 a second. Its limit had been raised before for other traffic. | It counts the scans themselves: at most 9 a minute for every seed, against 90 without the lookahead. |
| `TestBackgroundTasksLeaveStoresIdle` | A bug of the product: the indexer's polls keep the journal's stores active. | It runs without the indexer, and as the expected failure `TestKnownBugIndexerKeepsStoresActive` with it. |
| `TestFramesAndSyncsPerTransferStayLevel` | The indexer raised two ratios past their limits, by 1% and 10%. | It keeps its limits, without the indexer. Its first form, which had cohorts and a ratio of 1.5, is back as the expected failure `TestKnownBugThirdCopysetAddsOverHalfOfTheFrames`. |
| `TestRisingLoadSpreadsOverAllNodes` | It counted the index ranges as archive ranges. | It counts only what it counted before. |

**Failed attempt.** Adding the index range to the lost ranges balanced the layout of two tests, but only by another accident.

## The indexer keeps stores active

A store is active from 40 requests of gateways a second. The indexer repeats a whole step, with three reads of the journal, every 100 ms.

**Failed attempt.** After a step without work, the next nine polls read only the sealer's head, and the backup's release if that head was newer than the index.
`TestKnownBugIndexerKeepsStoresActive` then passed, but the stores stayed idle only with few gateways:

| Gateways | Seeds with active stores, of three | The same without any indexer |
|---|---|---|
| 1, 2 or 3 | 0 | 0 |
| 4 | 1 | 1 |
| 6 | 3 | 0 |

The new timing also failed `TestLostPartsOfOneHistoryFormOneEmptyReplica`, whose range recovery found no idle replica of one range and asked for a repetition.
The change was not kept, because the bug costs only heartbeats. A complete fix would mark all polls, so that a store does not count them.
