# Four forgeries of the checker's test depended on the recorded history

**Found by** CI, after changes of the product had changed the calls of every seed.

**How it showed.** `TestForgedHistoriesFail` found no suitable row for two forgeries, no violation for a third, and another violation for a fourth.

**Cause.** The test was wrong, not the checker. Its history had no feed page with further records. Its last refusal was not that of a plain transfer, so the altered postings did not belong to it. Its last trial balance had asked for a timestamp.

**Fix.** The test takes the first history that also has such a page, alters the refusal of a plain transfer, and clears the requested timestamp. Each forgery must still cause the same violation.
