# An upgrade from format 1 hangs after the oracle has moved

- **Found by:** the independent archive test, a model.
- **How it showed:** two nodes were replaced within 30 s before the upgrade. No node joined afterwards.
- **Cause:** a probe took the oracle's hosts from its flushed rows, and dropped the log with the later membership changes. All probes waited for stores that no longer existed.
- **Fix:** the probe applies the membership changes in its log to that descriptor.
- **Test:** `TestProbeKnowsUnflushedMembershipChanges`.
