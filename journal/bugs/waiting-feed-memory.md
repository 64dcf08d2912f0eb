# Waiting feed consumers refused transfers

**Found by** two independent client tests, both models.

**How it showed.** 100 waiting consumers refused all transfers of their own identity, and 150 of ten identities those of every other, on an idle cluster.

**Cause.** Each held 4 MiB for a page while it waited. Only the role `read` left memory to writes, and only within one identity.

**Fix.** A feed page reserves memory for the records that exist. Calls of the role `audit` count as reads, and the reads of all identities leave a quarter of the budget.

**Test.** `TestAPI/waiting_feed_streams`, `TestReadsOfManyIdentitiesLeaveMemoryForWrites`.

**Cost.** Two more reads of the journal per page.
