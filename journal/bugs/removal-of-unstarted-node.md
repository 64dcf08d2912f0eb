# The removal of a node that never started left its replicas

**Found by** the independent scale test, a model.

**Symptom.** `init remove` said that the server could be switched off. Its six ranges stayed unavailable.

**Cause.** A node that placement had not registered was taken for one without replicas, but a new cluster assigns replicas before the first start.

**Fix.** The command refuses if placement lists an unnamed store at the node's address.
Its first message also advised `init replace`, after which the removal again succeeded too early. A node now counts as decommissioned only once its earlier stores are empty too.

**Test.** `TestRemovalOfANodeThatNeverStartedIsRefused`, `TestNodeIsNotDecommissionedWhileItsEarlierStoreHasReplicas`.

**Cost.** None.
