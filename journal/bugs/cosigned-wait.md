# Cosigned calls failed although the quorum signed before their deadline

**Found by** the independent outage test, a model.

**How it showed.** With witnesses 6 s behind and a deadline of 12 s, a statement proof answered 503 after 5 s, and a checkpoint with `wait=true` at its deadline.

**Cause.** A long read runs in attempts of 5 s and more. The proof made only one. The checkpoint took a new timestamp in each, so it never caught up with a slow witness or backup.

**Fix.** The proof repeats its attempt, and the checkpoint keeps its first timestamp.

**Test.** `TestAPI/slow_witness`.

**Cost.** None.
