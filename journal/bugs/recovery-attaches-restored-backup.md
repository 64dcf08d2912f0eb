# A range recovery attached the previous cluster's backup

**Found by.** The model that reviewed the fixes of the backup.

**How it showed.** A restored cluster was recovered with the location that it came from. Receipts stopped, and that backup's restore notice then
stopped the live cluster.

**Cause.** The recovery accepted an inherited checkpoint key, and did not read the file `restored`.

**Fix.** A restored backup is refused as a source.

**Test.** `TestSupplyHasItsStartBoundAndIsRefusedAfterARestore`.

**Cost.** None.
