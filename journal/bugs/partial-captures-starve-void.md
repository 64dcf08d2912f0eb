# Partial captures of a hold starve its void

**Found by** the independent core test, a model.

**How it showed.** Four clients kept capturing small parts of one hold. Nine of nine voids through a gateway that was 25 ms farther away ended `NOT_ATTEMPTED` after 5 s. No answer was wrong.

**Cause.** A conflict on a hold's cell leaves no reservation. The loser backs off and reads the hold again, while the winner starts its next call. Hold updates and partial reversals had the same fault.

**Fix.** A call that has had a conflict and is 50 ms old claims its hold or transfer in the memory of the cells' leader. Younger calls check that claim while they draft, and yield.
A priority in the replicated prewrite would need a cluster version. The claim is only a read, which a leader of an earlier release rejects, so that calls there compete as before.
A claim after a fixed number of conflicts was rejected: the draft of a reversal takes about 2 log₂ n reads, so a slow gateway would reach its deadline first.

**Tests.** `TestPartialCapturesStarveNoOtherChangeOfTheirHold`, `TestPartialReversalsStarveNoOtherReversal`, the script `partial-captures-starve-void`, and the mutation `hold_change_ignores_claim`.

**Cost.** One more read, in parallel with the others, for each partial capture, hold update, partial reversal and retry. If a gateway dies with a claim, the changes of that hold wait for up to 1 s. A long draft [renews its claim](claim-expired-during-long-draft.md).
