# A change of address could retire a store that ranges needed

**Found by** the independent operator test, a model, from the code. Only a unit test has shown it.

**Symptom.** A node that had run once without its disk could retire that disk's store at a new address, although a range had no majority without it.

**Cause.** The check covered only the current store of the node's name.

**Fix.** It covers the superseded ones too.

**Test.** `TestNodeKeepsASupersededStoreThatRangesNeed`.

**Cost.** None.
