# `credential grant` gave the role `post` to an identity that nobody had named

**Found by** the independent test of the manual, a model.

**Symptom.** A replacement credential was created with `read` only, so it got a new identity, and was then granted `post`. The service's retry paid again.

**Cause.** Only `create` checked the identity, and it took any existing identity for one that owns request keys.

**Fix.** `checkPostingIdentity` runs for `create` and `grant`, whenever an identity gains its first credential with `post`.
The first version exempted identities whose credentials were all revoked. The independent test of this fix, a model, paid twice through one that had never had `post`, so those must be named too.

**Tests.** `TestGrantOfRolePostNeedsTheIdentity` and `TestNewPostingIdentityMustBeExplicit`.
