# A recent import could not resume without the history

**Found by** the independent test of snapshots, a model. After `restore --from-snapshot`, an import that had begun after the cutoff failed with "the history … is not attached yet".

**Cause.** The 4,096 keys of an import's segment share their first 32 bits, and so their fence. If a block began within the segment, the key index reported each of them as a match without looking, and the cold range had to answer.

**Fix.** A lookup searches every block that can hold its prefix: the one before its fence, and those with that fence.

**Cost.** Such a lookup reads two blocks, rarely more, in place of a call to the cold range.

**Test.** `TestKeyWithTheFenceOfABlockIsSearchedExactly`.
