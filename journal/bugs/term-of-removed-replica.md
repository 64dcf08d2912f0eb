# The term of a removed replica hid later leaders

**Found by** the independent scale test, a model, from the code. Only a unit test has shown it.

**Symptom.** A router that had a newer descriptor ignored the leader in later routes, and had to search for it. No answer was wrong.

**Cause.** It adopted a higher term from any route, also from a removed replica that had skipped terms.

**Fix.** It ignores the term of a route that has an older descriptor and no leader.

**Test.** `TestTermOfRemovedReplicaHidesNoLeader`.

**Cost.** None.
