# An increase of the tails added an unavailable one

**Found by** the independent test of the core, a model.

**Symptom.** An unused tail had lost the majority of its last range. After an automatic increase a quarter of the transfers failed, and sealing stopped.

**Cause.** The preparation asked only the first range of each tail, but appends go to the last.

**Fix.** It asks the last one too. The count stays until that answers.

**Test.** `TestTailWhoseLastRangeIsUnavailableIsNotAdded`.

**Cost.** One more request per added tail.
