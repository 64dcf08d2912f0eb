# A shrinking oracle voids a fence

- **Found by:** an independent review, a model.
- **How it showed:** of six nodes, one stopped cleanly for longer than `replace_after`, and another died. After the reboot their common ranges waited with `absent_voter`.
- **Cause:** placement shrank the oracle to three voters for the four remaining nodes. A host confirms a [fence](machine-image-is-trusted.md#fences) only if the number of voters has stayed.
- **Fix:** the oracle keeps five voters while a range lacks its quorum or has an untrusted member [that has just returned](untrusted-store-keeps-dead-oracle-voter.md). The second condition covers the time between the node's return and its proof. The rules of the proof are unchanged.
- **Test:** `TestOracleKeepsFiveVotersWhileARangeMayNeedAFence`.
- **Cost:** meanwhile the oracle may keep dead voters. With two of five nodes down it survives no third failure, which three voters would. A decommission that needs the shrink waits too.
- **Open:** a change of the voter count before the second node dies, or a growth to five, still voids the fence: `TestKnownBugRebootAfterALostFenceNeedsNoOperator`.
