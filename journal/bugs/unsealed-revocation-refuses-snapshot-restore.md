# An unsealed revocation made the snapshots invalid

**Found by** the independent test of other testers' leads, a model.

**How it showed.** The key of the catalog was revoked while sealing was stopped. `backup verify` and `restore --from-snapshot` then refused the backup, and advised dropping acknowledged transfers.

**Cause.** Gateways and the writer act only on sealed revocations, but the check of the catalog also counted unsealed ones.

**Fix.** The check counts the revocations up to the manifest's checkpoint, as those of the checkpoint's and the attestation's keys do. That also opens existing backups.
A thief of the key gains nothing: until the revocation is sealed, that key can attest a backup without it.

**Rejected.** Signing the catalog again when the writer copies the revocation. The gateway that is asked may be the one with that key, and does not know yet.

**Test.** `TestUnsealedRevocationLeavesTheCatalogValid`.

**Cost.** None.
