# A server that was lost after a parallel restore blocked the cluster

**Found by.** The independent test of the operator's procedures, a model.

**How it showed.** One of three servers was lost before its node's first start. `init replace --unchecked` exited 0 with an empty store, the ranges kept waiting, and `accept-data-loss` was refused for the missing history.

**Cause.** The operator's directory had only the owner file of each store, which `init replace` took for the first store. The refusal was a separate bug of the range recovery.

**Fix.** A parallel restore leaves those data directories empty. `init replace` then refuses, and names `accept-data-loss`, which now works without the history. Trusting a restored store at its first start would avoid that command, but would also trust a second copy of it.

**Cost.** None.

**Test.** `TestParallelRestoreLeavesNoFirstStoreToTheOperator`.
