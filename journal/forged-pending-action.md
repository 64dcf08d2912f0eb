# A rewritten pending action was signed as genuine

**Found by** the independent test of access control, a model. A review of its first fix, also by a model, found the failed rollback.

**How it showed.** Whoever could write to `pending-admin-actions/` could recompute or delete the checksum, and the gateway signed that action. After a rollback, release b2df62df did not start beside a file with the new field `sha256`.

**Cause.** The checksum had no key and was optional, and that release refuses unknown fields.

**Fix.** The action's file has the old format again. A hidden second file has the checksum, and an HMAC under the gateway's signing key. Without a valid HMAC, the record's credential ends with ` (unverified)`.
Refusing such a file was rejected: a gateway would not start after an upgrade or a rotation of its key during an outage. Whoever can read the key can sign any record anyway.

**Cost.** A second synced file for each action. An action that b2df62df has left pending gets the mark.

**Tests.** `TestActionThatTheKeyDoesNotAuthenticateIsMarked` and `TestPreviousReleaseCanReadAndRewriteASavedAction`.

## Still open: the gateway's disk is lost during the outage

`TestKnownBugPendingActionIsLostWithTheGatewayDisk` shows it. None of these was built:

| Option | Why not |
|---|---|
| Refuse an action whose record cannot commit, unless it can end an outage | Nearly every method can. Nodes, ranges and the clock end one of transfers, the history one of new keys, a detachment one of receipts, and a rebuild one of searches. The other two, a revocation and a state root, write their own records. |
| Save a copy in a range that still has a quorum | `trust-disks` and a range recovery run when none may have one. |
| Save a copy on the disk of each reachable node | It would work, but needs a new frame and so a cluster version, and a protocol by which another gateway commits the copy exactly once beside its slow author. |
