# Ignoring one column dropped another

**Found by** the second independent client test, a model.

**Symptom.** `--ignore-columns _id` also dropped `id`, which split transfers, and `Reference #` dropped `Reference`.

**Cause.** Names were compared without any punctuation.

**Fix.** An ignored name replaces a known column only if they differ in nothing but case and the separators of words.

**Test.** `TestOnlyTheIDOfATransferJoinsLines`.
