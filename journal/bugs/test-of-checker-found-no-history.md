# The checker's tests found no history to forge

**Found by** CI.

**How it showed.** None of 20 seeds had 50 imported records, a later feed page and a trial balance, so every test that forges a history failed in its setup.

**Cause.** The trial balance was a new condition. 8 of 60 seeds meet all three, so any change of the code had a chance of 6% to leave none among 20.

**Change.** The search covers 100 seeds, and still stops at the first. The conditions and the assertions are the same.
