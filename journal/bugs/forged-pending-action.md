# A rewritten pending action was signed as genuine

**Found by** the independent test of access control, a model. A review of its first fix, also by a model, found the failed rollback.

**How it showed.** Whoever could write to `pending-admin-actions/` could recompute or delete the checksum, and the gateway signed that action. After a rollback, release b2df62df did not start beside a file with the new field `sha256`.

**Cause.** The checksum had no key and was optional, and that release refuses unknown fields.

**Fix.** The action's file has the old format again. A hidden second file has the checksum, and an HMAC under the gateway's signing key. Without a valid HMAC, the record's credential ends with ` (unverified)`.
Refusing such a file was rejected: a gateway would not start after an upgrade or a rotation of its key during an outage. Whoever can read the key can sign any record anyway.

**Cost.** A second synced file for each action. An action that b2df62df has left pending gets the mark.

**Tests.** `TestActionThatTheKeyDoesNotAuthenticateIsMarked` and `TestPreviousReleaseCanReadAndRewriteASavedAction`.

The loss of that disk is [a separate bug](action-lost-with-gateway-disk.md).
