# The original of a moved node took its name during a restart

**Found by** the independent review of the fixes for returning servers, a model.

**Symptom.** A supervisor kept restarting the original. While the moved node restarted, the original rejoined as an empty store, and the moved one deleted its 16 replicas. No transfer was lost.

**Cause.** Both checks for a second process need that process to run, and a move keeps the server generation.

**Fix.** A node that has found another process at its address leaves a marker beside its anchor. It then starts only if a nonce sent to that address reaches it.
Requiring that of every node was rejected: not every network lets a host reach its own address.

That left an original whose first start falls into such a restart, and which has no marker. So before a store takes a name from another, placement's leader dials
the address, and compares the ID of the process that answers with the one in the report. The original stays unregistered, and exits when the moved node is back.

**Test.** `TestOriginalOfAMovedNodeStartsOnlyIfItsAddressLeadsToIt`, `TestOriginalThatFirstStartsDuringARestartDoesNotTakeTheName`, `TestStoreTakesOverANameOnlyIfItsAddressLeadsToItsProcess`.

**Cost.** In such a network, an operator who moves the node back must delete the marker. A node with a new disk registers one report later,
and only while placement's leader can dial it.
