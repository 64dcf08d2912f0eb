# The outage runbook settled a service's key under the operator's identity

**Found by** the independent test of the manual, a model.

**Symptom.** `kalden request show KEY` answered `NOT_FOUND` for a committed transfer, and the runbook then said to post it again. `request cancel` answered a final `CANCELLED` for the same transfer.

**Cause.** Request keys belong to an identity. Both commands used the operator's, and had no way to name another.

**Fix.** Both take `--identity`. With the role `monitor`, they refuse a key that the credential's identity lacks while other identities can post, until that flag names one. The runbook names the identity and the credential.
Searching all identities for the key was rejected: a transfer that is still in flight is under none, and its cancellation would look final.
A posting cannot be refused in the same way, because two clients may use one key.

**Test.** `TestOperatorCommandsPayNothingByAccident`.
