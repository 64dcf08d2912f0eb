# A proof without an end lacked history that was imported after its root

**Found by** the independent client test, a model.

**How it showed.** `statement --proof` without `--to` had one entry, and the plain statement up to the same cutoff had two.

**Cause.** Only given bounds were converted from booking times to commit times. An absent end becomes the cutoff of the root.

**Fix.** The command refuses if an entry that is booked before the cutoff committed after it. The first fix missed an end in the future, which also becomes the cutoff; a review by another model found that.

**Test.** `TestStatementProofsAcrossARestore`.

**Cost.** Three more reads for such a proof.
