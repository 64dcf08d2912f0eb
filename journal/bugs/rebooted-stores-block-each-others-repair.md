# Two rebooted stores blocked each other's repair

- **Found by:** an independent review, a model.
- **How it showed:** of six nodes, a rack of three lost power, and two returned. All ranges stayed under-replicated, and the next failure stopped all transfers.
- **Cause:** a circular wait. One store awaited the dead voter in the oracle, and the other in placement, so both stayed untrusted. Each was the only replacement in the other's range, and an untrusted store gets no replica.
- **Fix:** a system range with an untrusted member drops a dead voter that is due for replacement and has none, if three live voters stay and no range may need a fence. The member then catches up, and the range grows to five again.
- **Test:** `TestUntrustedStoresDoNotBlockEachOthersRepair`.
- **Cost:** the range has four voters meanwhile, and survives one further failure, as it did with the dead voter. Like each change of the oracle's voter count, this voids the fences of a node that is rebooting at that time.
