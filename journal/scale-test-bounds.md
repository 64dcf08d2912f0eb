# The scale test's bound on syncs had been loosened

**Found by** the review of the git history, a model.

**How it showed.** `TestFramesAndSyncsPerTransferStayLevel` allowed a large cluster 15% more syncs per transfer than the 12/9 of nine nodes that it first asserted.

**Attempt.** With the first bound, 75 nodes have 0.2624 syncs for a limit of 0.2606. That ratio assumed two hot copysets, and from 15 nodes on there are three. The bound is now 5% above it; meeting it exactly would be speed work.

## Cohorts broke the ratio between nine and 15 nodes

The test allows 15 nodes 1.5 times the frames of nine. [Cohorts](cohorts.md) lowered both, but the first less, so it failed.

| Gateway frames per transfer | 9 nodes | 15 nodes | Ratio |
|---|---|---|---|
| Before cohorts | 5.54 | 7.00 | 1.26 |
| Now, with cohorts switched off | 5.50 | 7.08 | 1.29 |
| Now | 3.26 | 5.10 | 1.56 |

Raising the ratio was rejected. The test keeps it without cohorts, and requires fewer frames and entries with them, so the limit on 15 nodes is lower than before.
