# A range recovery ignored the copy of an unused key's certificate

**Found by** the independent test of the [certificate copies](lost-unsealed-certificate-blocks-recovery.md), a model.

**How it showed.** A tail was lost with an unsealed certificate. Its gateway crashed before it had signed anything, and returned with another key or not at all.
`range recover` was refused with `1 committed transfers lack their signed record` and no `loss_id`, although the journal table had the copy.

**Cause.** A copy was stored under its key ID, which only a gateway or a record can name. The request row has only the digest.

**Fix.** The copy is stored under that digest. The preview and the replay also look for a copy of each unsealed commit that lacks its record. No release has stored the former name.

**Cost.** One read of the journal table for each such commit, 256 at a time.

**Test.** `TestRecoveryRestoresTheCertificateOfAnUnusedKey`.
