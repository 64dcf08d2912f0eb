# A replaced server took its name back

**Found by** the independent scale test, a model.

**Symptom.** After `init replace --address`, the lost server ran again. During a restart of the replacement it registered under the name.
The replacement was refused from then on, and deleted its 16 replicas.

**Cause.** Placement protected a name only while its holder was live, and `init replace` left no trace in the cluster.

**Fix.** Each removal or replacement raises `server_generation` in the operator directory, and later nodes have it in theirs. Placement
records it from cluster version 4 on, and refuses another store with a lower one. That process exits once no range lists its store. Until then
it runs, because a range may need its vote.

**Rejected.** Never registering a superseded store again. A node that starts once without its disk supersedes its own store, which may hold
the second copy of a range. Only the operator knows which of the two cases applies.

**Tests.** `TestReplacedServerNeverTakesItsNameBack`, `TestEachSuccessorOfANodeHasAHigherServerGeneration`.

**Cost.** An operator who goes back to a replaced server must raise its generation. See also [replacements during an upgrade](server-replaced-during-upgrade.md).
