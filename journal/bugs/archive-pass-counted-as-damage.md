# An ordinary archive pass counted as a sign of damage

**Found by** the independent test of the fixes of the archive repair, a model, as a lead.

**How it showed.** In a simulation, one cold replica was silent and another had not yet applied a copied row. The review of that intact ledger recorded a sign of damage, which ends `trust_archive` for good.

**Cause.** The comparison reads the cold replicas one after another. A row that arrived in between, together with the silent replica, counted as missing on two.

**Fix.** A row that its hot range still has is no sign of damage, because no index is built from its copies before the purge. It is still written to the replicas that lack it.

**Cost.** One read of the hot range for each differing row, until the first real sign.

**Test.** `TestOnlyAPurgedRowThatAReplicaLacksIsASignOfDamage`.
