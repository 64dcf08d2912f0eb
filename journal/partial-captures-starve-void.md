# Partial captures of a hold starve its void

**Found by** the independent core test, a model.

**How it showed.** Four clients kept capturing small parts of one hold. Nine of nine voids through a gateway that was 25 ms farther away ended `NOT_ATTEMPTED` after 5 s. No answer was wrong.

**Cause.** A conflict on a hold's cell leaves no reservation. The loser backs off and reads the hold again, while the winner starts its next call.

**Not fixed.** No fix was tried. Fairness needs a priority in the replicated prewrite of a cell, and there was no time to test such a change of the protocol.

**Test.** The script `partial-captures-starve-void` is an expected failure.
