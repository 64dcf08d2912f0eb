# Resolvers refused the proof on which the gateways posted

**Found by** the independent test of the archive repair, a model. It is a regression of the [fix for lost commits](resolver-rolled-back-lost-commit.md).

**How it showed.** One node still ran b2df62df. A gateway crashed under load while the tail lacked its majority for 28 s. 2,000 locks remained, and sealing stopped until that node was upgraded and the indexes were checked.

**Cause.** Gateways also post on an unverified index after `confirm_replicas`, and with `trust_key_index`. The resolvers derived their state from the repair's head without those two cases.
The same stop followed from any lock whose key shares its prefix with an archived key, which 0.01% of keys do per year of the bank's history.

**Fix.** Both use `ArchiveRepairStatus.GetArchiveState`. A gateway with `trust_key_index` records that in the head, for the resolvers only. While gateways may post, a shared prefix needs no proof for a rollback.

**Cost.** In these cases a commit whose row is lost can again lose its locked postings: if the unverified index lacks its key too, or if another key has its prefix. The keys of one segment of an import share theirs.

**Rejected.** Resolvers that accept every index: while upgraded gateways wait, the check can still find a damaged one. A lock that a gateway of an earlier release leaves in that time waits with them.

**Test.** `TestResolverRollsBackWhileTheGatewaysPostDuringAnArchiveRepair`.
