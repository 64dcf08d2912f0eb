# A read error stops the key index for good

- **Found by:** the independent disks test, a model.
- **How it showed:** after four failed reads during the scan of a frozen period, a node's key index stayed incomplete, so every new key needed a cold range.
- **Cause:** a failed scan never reported its end, and no copy starts while a scan runs. It relied on the replica being rebuilt, which a passing error does not cause.
- **Fix:** a scan always reports its end, and whether it was complete. The period is then copied.
- **Test:** `TestPeriodOfFailedScanIsCopied`.
