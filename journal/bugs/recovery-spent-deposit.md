# A range recovery offered a loss, and was refused after its acceptance

**Found by** the independent review of the recovery's fixes, a model.

**How it showed.** A deposit was lost with a gateway's memory, and another gateway had the transfer that spent it. The command offered `--accept-loss`, and then failed with "contradicts the evidence table".
By then it had stored its decisions, so a source with the deposit could no longer be added.

**Cause.** Only the account ranges enforced the funds, in the replay. The search for assumed commits modelled them too, but only for accounts of unanswered commits, and its failure was ignored.

**Fix.** If a commit may be lost, the records are applied to that model for all accounts of the lost ranges before any decision is stored. A refusal names the transfer and the account, and offers no loss.

**Test.** `TestRecoveryOffersNoLossOfSpentDeposit`, in which a second run with the missing gateway succeeds. With the check forced on in every recovery, 25 seeds of each recovery simulation had no false refusal.

**Cost.** In a recovery with a possible loss, one more pass over the records, and one read and about 200 bytes for each account that they change.

**Rejected.** Dropping the spending transfer would delete an acknowledged, signed record, and so on for all that depend on it. Keeping it would overdraw the account. A restore has `--omit-transfers` for that choice.

**Limit.** An account whose state at the watermark is in an archive with gaps is left to the replay, which refuses as before.
