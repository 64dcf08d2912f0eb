# The guarantees promised calls without a cold majority unconditionally

**Found by** the independent listing of promises, a model.

**How it showed.** Two pages of b2df62df contradicted each other. The guarantees said that archiving "needs no cold majority for a call".
The page on the archive added "if the remaining replica has the purged periods", and that is what the code does.

**Why the unconditional promise cannot hold.** A hot range purges a period once a majority of the cold range has it. Let replica C be down during that pass.
If A and B then fail and C returns, no running process has the period's request rows. A retry of one of those keys has three possible answers:

| Answer | Consequence |
|---|---|
| The key is new | It pays twice. |
| Its outcome | No running process has the row. |
| An error | The call has needed a cold majority. |

At most one payment per key is the brief's promise, so the call fails, and the guarantees now state the condition. No behaviour has changed.

| Rejected option | Why |
|---|---|
| Purge only once all three replicas have the period | Each dead cold node would stop the purges of all hot ranges with rows there until it is replaced, and with servers that keep dying there always is one. A replacement is empty until its snapshot ends, so the case would remain. |

**Cost.** After the loss of two replicas of a cold range, calls that need a period which the third has missed fail until one of the two returns, or until a range recovery.
To keep that rare, a pass gives any other voter that answers 1 s to apply the period. The key index keeps nearly all new keys from needing the archive.

**Test.** `TestColdRangeWithoutMajorityOnlyDelaysPurges` shows that all calls continue on one replica that has the periods.
