# A statement proof omitted the external ID

**Found by** the review of the documents, a model.

**How it showed.** A plain statement has each entry's `external_id`, and its proof had none. No proof was false: the verifier rejects a line to which the field was added.

**Cause.** The hash of an entry was defined before external IDs existed, and every signed state root depends on it. Any gateway computes any segment of a root, and backup writers and verifiers compute it again,
so a process of b2df62df would sign or reject a root wrongly if that hash changed.

**Fix.** A root has a second tree, whose entries include the external ID. Its hash is in the record's `caller` field, which was empty, and which b2df62df accepts with any value. The decoder moves it out of the caller.
The second tree has its own rows, and also covers the entries of earlier releases. Its first computation reads the whole ledger, so that runs between two roots, and the roots lack the tree until it is done.
Only the proof of an account that has an external ID uses the new format.

The independent test of the evidence, a model, found that b2df62df does read that field: it lists it among the callers of a state snapshot, so each release rejected the other's snapshots.
A snapshot now lists it too, and a restore omits it (`TestSnapshotListsTheSecondRootHashAsACaller`).

| Other attempt | Result |
|---|---|
| A tagged flag on each state secret, set from a new cluster version on, that selects another entry hash for its period | Written in about 40 lines, and withdrawn. It costs no second tree, but needs that version, covers no earlier entry, and makes every earlier verifier reject the log. |
| The transfer's signed record and its inclusion proof in each line | Not written. A record shows all its postings, so a line of a payroll cannot have it. |
| A signature of the gateway over the external IDs | Not written. No auditor could compare it with the log. |
| The second hash in the record's salt, or in an administrative action | Not written. The salt has only 128 bits, and the list of actions would get a record each day. |

**Cost.** A root takes twice the reads, hashes and rows, and `verify` a further pass over the log. `TestBusyAccountResumesAfterAFailure` counts 17,016 reads of records for 4,201 transfers, so its limit has the factor 2.
A proof reads two paths. `verify` of b2df62df refuses a proof in the new format. Its feed shows the hash as the root's caller, and its restore lists each hash as a retired identity.

**Tests.** `TestProofCoversExternalIDs`, `TestRootsContinueWhileEarlierExternalIDsAreHashed`, `TestNoExternalIDCanBeChangedAddedOrRemoved`, `TestSecondTreeIsRecomputed`,
and the script `upgraded-proof-covers-external-ids`, which also runs the gateway, writer, verifier and restore of b2df62df on the new roots.
