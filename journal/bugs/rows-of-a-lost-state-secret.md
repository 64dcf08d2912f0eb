# Hashes of a lost state secret were used again

**Found by.** A model that reviewed the rotation of state secrets, as a lead. A test confirmed it.

**How it showed.** A recovery with an accepted loss dropped a state secret, but another range kept the rows that had been computed with it. The entries then got other salts.
Proofs of accounts with over 256 entries failed verification, also after `publish-state --rebuild`. If the lost root was the first, and the cluster version was below 4,
the next root was false too, so no later export verified.

**Cause.** A chunk's version was the commit timestamp of its last entry, which a new salt does not change, and a derived row is replaced only by a higher version.
A busy account's progress is named by the rebuild's timestamp, which was zero for both first roots.

**Fix.** A chunk's version is the cutoff of its root. Every first root counts as a rebuild, which it is.

**Test.** `TestRowsOfALostSecretAreNotUsed` fails without either change.

**Cost.** A rebuild writes its chunks again. A gateway of an earlier release replaces none.

**Wrong guess.** A simulation that lost two of three disks passed without the fix, because the survivor that had missed the secret had missed the chunks too.
The loss needs a journal table of several ranges.
