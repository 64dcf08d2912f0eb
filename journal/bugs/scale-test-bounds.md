# The scale test's bound on syncs had been loosened

**Found by** the review of the git history, a model.

**How it showed.** `TestFramesAndSyncsPerTransferStayLevel` allowed a large cluster 15% more syncs per transfer than the 12/9 of nine nodes that it first asserted.

**Attempt.** With the first bound, 75 nodes have 0.2624 syncs for a limit of 0.2606. That ratio assumed two hot copysets, and from 15 nodes on there are three. The bound is now 5% above it; meeting it exactly would be speed work.

## Cohorts broke the ratio between nine and 15 nodes

The test allows 15 nodes 1.5 times the frames of nine. [Cohorts](../decisions/cohorts.md) lowered both, but the first less, so it failed.

| Gateway frames per transfer | 9 nodes | 15 nodes | Ratio |
|---|---|---|---|
| Before cohorts | 5.54 | 7.00 | 1.26 |
| Now, with cohorts switched off | 5.50 | 7.08 | 1.29 |
| Now | 3.26 | 5.10 | 1.56 |

Raising the ratio was rejected. The test keeps it without cohorts, and requires fewer frames and entries with them, so the limit on 15 nodes is lower than before.

## A second reading restored four tests

A model compared four tests with their versions in the previous release.

| Test | What had become weaker | Now |
|---|---|---|
| `TestFramesAndSyncsPerTransferStayLevel` | With cohorts, which are the default, 15 nodes could use 7.08 gateway frames instead of 5.10 unnoticed. | The third copyset may add at most half of what nine nodes use without cohorts, as before, which allows 6.01. The ratio of 1.5 cannot hold with cohorts: it is 1.56 for gateway frames and 1.55 for entries. |
| `TestIdleClusterDoesNotScanForExpiriesEverySecond` | The limit had risen from 95 to 105 frames/s. Ten seeds have 92.4 to 95.9. | One of ten seeds must stay below 95, as the single seed had to, and their mean below 96. |
| `TestHotNodeThatStaysDegradedIsReplaced` | It ran only with six voters. | It runs with three voters too, and counts the nodes before the fault. |
| `TestEncodingKeepsEveryChangedOrMissingByte` | It accepted the loss of any operation that the product's own parser called unknown. | Only a changed code, or a changed byte of the tagged block, may make an operation unknown. |

## The test measured the start of the load

**Found by** CI. With six voters, 75 or 600 nodes had 7.47 gateway frames per transfer against a limit of 7.39. Unrelated commits moved that figure between 5.6 and 7.5.

**Cause.** The test measured from 0.2 to 0.8 s after the start of the load, which has two random effects. Neither depends on the cluster's size.

- A gateway's first cohort delays are about 1 ms, which is also the interval of the load generator. Their second half then often adds no call, and two such delays suspend the cohorts for 500 ms.
  A gateway without cohorts sends over twice the frames, so the figure counted how many of the four were suspended.
- In one of 16 runs, followers of a hot copyset led three request ranges, which added a quarter to the Raft frames. Placement returns those leaders after 8 s, but the test waited only 6 s.

| Gateway frames per transfer, six voters | 0.2 to 0.4 s | 0.4 to 0.6 s | 0.6 to 0.8 s | 2.2 to 2.4 s |
|---|---|---|---|---|
| 30 nodes, nine seeds | 7.3 to 10.2 | 5.9 to 7.7 | 4.2 to 5.9 | 3.4 to 3.6, and 3.8 with those leaders |
| 75 nodes, three seeds | 7.2 to 8.6 | 6.0 to 6.8 | 4.4 to 4.7 | 3.5 |
| 600 nodes, one seed | 9.7 | 7.5 | 4.4 | 3.6 |

**Change.** The cluster is idle for 16 s, and the measurement begins after 2.2 s of load. The seed, the load and all ratios are the same, so the limit for 75 and 600 nodes has fallen from about 7.4 to 4.0 frames.
Seeds 0, 4, 6 and 7 pass, and the flag `-seed` selects one. The product is unchanged, because a suspension costs only CPU time, for 500 ms. `TestKnownBugThirdCopysetAddsOverHalfOfTheFrames` still measures the start. It tries up to eight seeds, of which three exceeded its ratio.

A second reader, a model, objected that nothing then compared large with small clusters in that first 0.8 s. `TestFramesAndSyncsStayLevelAtTheStartOfALoad` does, with the same ratio
and without cohorts, which removes the random effect. In seeds 0 to 3, 600 nodes have 0.98 to 1.07 times the gateway frames.
