# An omitted prefix list allowed every account

**Found by** the independent test of the manual, a model.

**Symptom.** A credential with only credit and read prefixes emptied any account. The documented way to remove a role created a credential without any prefixes.

**Cause.** An absent list means no limit, in the flags as in `credentials.json`. `null` in that file meant the same.

**Fix.** Once a list is given, an unlimited one must be asked for with `'*'`. An omitted credit or read list becomes the debit prefixes, which are the accounts that the service already controls. No other list is a safe default, so the command is otherwise refused.
`create` without prefix flags is refused while the identity has a limited credential, `grant` cannot open an unlimited list, and `null` is an error.

The file keeps its format, because a gateway of the previous release refuses every call if it cannot load it. Existing credentials therefore keep their unlimited lists, which `credential list` now shows as `*`.
An identity whose last credential was revoked has no recorded prefixes, so the manual says to revoke last.

**Test.** `TestUnlimitedAccessMustBeAskedForBesidePrefixes` and `TestNullPrefixesAreRefused`.
