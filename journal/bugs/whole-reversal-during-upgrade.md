# No client could reverse a whole transfer at both gateways of an upgrade

**Found by** the independent test of the fix for empty `amounts`, a model. An old gateway refused `all_remaining` as unknown, also in the retry of a committed key, and a new one required it.
The same test found that a TypeScript `Proxy` with only a `get` trap turned `amounts: []` into a whole reversal.

**Cause.** The fix had accepted that gap as a cost. The TypeScript client tested for the property with `in`, whereas its encoder reads it.

**Fix.** A new gateway sets `accepts_all_remaining` in its heartbeats. On a stream without it, the three clients omit the field, so they can be upgraded first. TypeScript requires both tests to say that the property is absent.
Sending the call again after a refusal was rejected: it would parse an error's text, and the next attempt may reach a gateway of the other kind.

**Tests.** `TestAllRemainingIsOmittedOnlyForAGatewayThatImpliesIt` and `TestRequestThatEncodingWouldAlterIsNotSent`.
