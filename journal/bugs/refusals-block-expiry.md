# Refused voids kept a hold from expiring

**Found by** the independent transaction test, a model.

**How it showed.** One client that repeated a void of a due hold under new keys kept it `PENDING` for 20 s and 3,400 refusals.

**Cause.** The call learnt that the hold was due only from its attempt's start timestamp, after its read of the cell, so the refusal had to lock the cell to show that the hold was still pending. The expirer skips a locked cell.

**Fix.** The call takes a fresh timestamp first. If the hold is due, it then reads the cell, and stores its refusal without that lock. Only calls that began before the deadline can still lock it.

**Test.** `TestRefusedVoidsDoNotDelayTheExpiry`.

**Cost.** That of [the late capture](late-capture.md).
