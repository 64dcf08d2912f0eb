# An untrusted store kept a dead voter in the oracle

- **Found by:** an independent review, a model. It is a regression of the [rule that keeps five voters](oracle-shrink-voids-fence.md).
- **How it showed:** of five nodes, a rack of two lost power, and one returned. All ranges stayed under-replicated, a decommission of the dead node never ended, and the next failure stopped all transfers.
- **Cause:** a circular wait. The store stayed untrusted because its replica of the oracle awaited the dead voter, and the oracle kept that voter because a store was untrusted.
- **Fix:** an untrusted store delays the shrink only for 10 s after its return. The proof of a fence takes under 1 s.
- **Test:** `TestUntrustedStoreDoesNotKeepADeadVoterInTheOracle`.
- **Cost:** a store that reports to placement, but gets no proof from the oracle's hosts for 10 s, can lose its fences to a shrink. Its ranges then wait, and lose nothing.
