# One unreadable object stopped the scan, but not the receipts

**Found by.** The independent test of suspected bugs, a model.

**How it showed.** An object always got status 403. The scan repeated that step, a later lost bundle stayed lost, and receipts were released.

**Cause.** Only absence, a wrong hash and EIO counted as a loss. Every other error was taken for an unreachable store.

**Fix.** A file is lost if its reads fail before and after the store has answered a read of another. A repair ends only when the file has been read
back.

**Test.** `TestUnreadableFileCountsAsLostUntilItIsReadable`.

**Cost.** A store that fails reads at random can cause a needless repair, which delays receipts.
