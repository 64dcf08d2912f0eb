# An import missed a net amount that its own file repeated

**Found by** the independent test of imports and audits, a model.

**How it showed.** One export had a payment as postings of 100 and 200, another as one row of 300. Concatenated, both were posted, even with the same `external_id`.

**Cause.** The check for repeated rows had keys only for postings. Net amounts were compared only with other imports.

**Fix.** A transfer with several postings also has keys for each account's nonzero net amount. Different IDs in one export still tell transfers apart. These keys are not stored, so no import's identity changes.

**Cost.** Up to 64 bytes of the temporary index for each net amount that is no posting. A file with such a pair needs a flag, also to resume.

**Test.** `TestNetAmountRevealsACopyInTheFile`.
