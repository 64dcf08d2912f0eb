# A change of credentials had no record

**Found by** a model. The manual stated the gap as a limit.

**How it showed.** A credential could be given `force`, used and removed again, and the signed log showed no grant.

**Cause.** `kalden credential` and `kalden certificate` change files, and only calls were recorded.

**Fix.** A gateway records the difference between each list of credentials that it loads and the previous one, and at its start also changed CA certificates. The record follows the change, because a revocation must not wait for a disk or a quorum.
A record of the whole list at the first start was rejected: every new ledger would begin with one for each gateway.

**Wrong guess.** The first version saved the recorded state only after the record. A gateway that stopped in between, and started with the old list, recorded a grant and never its removal. It now first marks the changed names as unknown.

**Cost.** Each gateway writes one record for up to 24 changes, and its file twice.

**Tests.** `TestCredentialLogOmitsNoChange` and `TestGatewayRecordsEachChangeOfItsCredentials`.
