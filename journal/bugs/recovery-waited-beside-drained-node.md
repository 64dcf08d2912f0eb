# A recovery never ended beside a drained node

**Found by** the independent review of the membership fixes, a model.

**Symptom.** One of three nodes was drained and rebooted, and another died. `node accept-data-loss` did not end, and 15 ranges stayed incomplete.

**Cause.** A recovered range serves once it has a second voter. Drained nodes had to stay a minority, which one of two is not.

**Fix.** While only two nodes of a larger cluster remain, a range may take a drained one.

**Wrong guess.** Allowing that only for incomplete ranges. The refused moves of placement and the oracle then kept the node's two move slots, and two ranges stayed incomplete.

**Test.** `TestRecoveredRangeGetsADrainedNodeAsItsSecondVoter`.

**Cost.** That node is then needed although it is drained. A repeated `node drain` says so.
