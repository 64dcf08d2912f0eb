# A copied store is never synced

- **Found by:** the independent durability test, a model.
- **How it showed:** restored directories were copied to their servers and started. The cluster acknowledged a transfer, and a power loss within the kernel's 30 s of writeback retired all three stores.
- **Cause:** a node synced only the files that it wrote.
- **Fix:** a store without a trusted anchor syncs all its files, the files beside it and their directories before it joins. Each start also syncs the configuration file, the certificates and the ancestors of their directories.
- **Test:** `TestCopiedStoreIsDurableBeforeItAcknowledges`, `TestCopiedConfigurationSurvivesPowerLoss`.
- **Cost:** one `fsync` per file at such a start.
