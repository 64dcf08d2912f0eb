# Partial reversals, hold updates and blocked amounts

**Problem.** A payment of 1,000 took two refunds of 600, modelled as transfers, and then a whole reversal. Two holds of 2,000 and 500 could not clear as 2,500.
A hold could not model a garnishment, because it cannot exceed the balance. One constraint shaped all three solutions: a restore derives each record's writes from that record alone.
The rejected options below were not built or measured.

## Reversals

| Option | Verdict |
|---|---|
| One open cell with the remaining amounts | It needs one read, but most partly refunded payments are never finished, so hot ranges would keep their cells forever. |
| A final cell per reversal, read one after another | The n-th refund needs n reads. |
| A final cell per reversal, with an exponential and a binary search (chosen) | About 2 log₂ n reads, and no limit on n. Index 0 without a value is the old link, so old reversals need no migration. |

The record has the requested amounts, because the fingerprint must follow from it, and the remaining ones, because the cell must. It names the previous reversal, so that a range recovery
finds the commit on which it depends. The verifier kept one hash per transfer; it now keeps a hash and an amount per posting, because a partial reversal omits the postings that it skips.

## Hold updates

The closing record must give the cell the updated total. That could be computed from any closing record, but the cells of old holds would then change when a recovery repeats them.
Changes after an update therefore repeat the total as a tagged field. An update to the same amount writes no account, because an Add of zero is a statement entry.
A total at or below the captured amount is refused, so an update never closes a hold.

## Blocked amounts

The amount is a separate term, and not part of the minimum, because reads show both and either changes alone. It comes first in `HashState`, where zero leaves the hash that older gateways report.
Like a hold, it refuses nothing on an account with `allow_negative`. Enforcing it there would stop every debit of a settlement account.

## Mistakes

Both were in the checker. Its traffic gave a key a second body with another number of postings, so the `amounts` of a later reversal were rightly invalid.
Its model did not accept `HOLD_EXPIRED` for a late update that was also below the captured amount.

Five of the six `amounts_` mutations fail on the first seed. `amounts_blocked_is_spendable` needed 14.
