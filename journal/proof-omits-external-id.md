# A statement proof omits the external ID

**Found by** the review of the documents, a model.

**How it showed.** A plain statement has each entry's `external_id`, and its proof has none. No proof is false: the verifier rejects a line to which the field was added.

**Cause.** The hash of an entry was defined before external IDs existed, and every signed state root depends on it.

**Not fixed.** Any gateway computes any segment of a root, and backup writers and verifiers compute the root again. A process of b2df62df would therefore sign or reject a root wrongly if entries had another hash, so that needs a new cluster version.

| Attempt | Result |
|---|---|
| A tagged flag on each state secret, set from cluster version 6 on. An entry of a flagged secret's period that has an external ID is hashed with another leading byte, and with that ID after its salt. | Written in about 40 lines. The tests of the proofs passed, with a new one that proved an external ID and verified the root from the log. Earlier roots need no rebuild. It was withdrawn, because nothing else in this release needs a cluster version. It would cover only entries after the last earlier root, and every auditor would need a new verifier. |
| The transfer's signed record and its inclusion proof in each line | Not written. A record shows all its postings, so a line of a payroll cannot have it. Every proof would disclose the posting identity, and the field could be removed without detection. It proves no more than the receipt does. |
| A signature of the gateway over the external IDs | Not written. No auditor could compare it with the log, and a stolen key could still forge it after its revocation. |

Use the first with the next cluster version.

**Test.** `TestKnownBugStatementProofOmitsTheExternalID` is an expected failure.
