# One verifying reader of the log

**Problem.** The restore's replay, its alignment of the log's end, the supply of a range recovery and two passes of the verifier each paged the log.
They checked it in four different ways, and the pass that recomputes state roots did not check it at all. A standby or an index would have needed yet another copy.

| Option for verifying a page | Verdict |
|---|---|
| `tiles.BundleChecker` | It needs hash tiles, which a cluster does not serve, and it does not show that a cursor belongs to this log. |
| Only the root hash at the end | A consumer could not store its progress before the end. |
| The cursor holds the tree before it, and a consistency proof ties each page to the checkpoint | Chosen. Clusters and exports both give such proofs. |

`DefersVerification` is the second option, for callers that discard everything after an error. It also keeps a restore from depending on hash tiles that it did not read before.
Its gain in time was not measured.

**Not moved.** `kalden audit` reads distant segments at once, and must continue after a wrong hash to name the damaged rows. The verifier's main pass and the backup's scan
compare every stored tile, and name the changed record or file. Moving `verifier.ListKeyChanges` was tried and undone for that reason: a proof cannot tell a changed bundle
from a changed tile, and two tests of the parallel restore require the file's name. Three probes of a backup read single bundles out of order.
