# The status counted more unavailable ranges than ranges

**Found by** the independent tests of upgrades and of the console, both models. They saw "Ranges 10: 16 unavailable" and "3 of 0". The first output also advised `trust-disks` for stores that the command refuses.

**Cause.** Without placement, the number of ranges is that of the gateway's cache, while the unavailable ones also come from the probes and the nodes' waits. Both are lower bounds.

**Fix.** The number of ranges is at least that of the affected ones. The advice now names the stores that `trust-disks` refuses. It still does not ask the nodes whether that applies.

**Test.** `TestRangeCountCoversTheUnavailableRanges`.
