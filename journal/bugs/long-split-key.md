# A long split key broke the audit for good

**Found by** the independent recovery test, a model.

**Symptom.** After `range split --key` with 129 bytes, `kalden audit` rejected its own page token. Ranges never merge.

**Cause.** The bound of a range becomes a page token, which was limited to 128 bytes. The split key was not.

**Fix.** A split key has at most 128 bytes. A page token may have 64 KiB, for clusters that already have such a range.

**Test.** `TestSplitKeyHasALimit`.

**Cost.** None.
