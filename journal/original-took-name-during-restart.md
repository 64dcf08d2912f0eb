# The original of a moved node took its name during a restart

**Found by** the independent review of the fixes for returning servers, a model.

**Symptom.** A supervisor kept restarting the original. While the moved node restarted, the original rejoined as an empty store, and the moved one deleted its 16 replicas. No transfer was lost.

**Cause.** Both checks for a second process need that process to run, and a move keeps the server generation.

**Fix.** A node that has found another process at its address leaves a marker beside its anchor. It then starts only if a nonce sent to that address reaches it.
Requiring that of every node was rejected: not every network lets a host reach its own address. An original whose first start falls into such a restart has no marker, and still rejoins.

**Test.** `TestOriginalOfAMovedNodeStartsOnlyIfItsAddressLeadsToIt`.

**Cost.** In such a network, an operator who moves the node back must delete the marker.
