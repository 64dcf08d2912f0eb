# An import during an upgrade dropped its external IDs

**Found by** the independent tests of money movements and of the client libraries, both models. With one gateway of the previous release left, `kalden import` exited 0, and no record had its `external_id`.

**Cause.** The gateway checked only the outer message for unknown fields. An upgraded gateway refused the call until the cluster version rose, so the retry reached the old one.

**Fix.** The old gateway cannot change, so the importer waits for cluster version 5 if its file has an external ID, before it compares or writes anything. The gateway's check is now recursive, which protects the next new field.
Records that were imported without their IDs are signed, and stay as they are.

**Cost.** One status call for such a file.

**Tests.** `TestExternalIDIsNotSentWhileAGatewayMayDropIt` and `TestUnknownFieldIsRefusedAtEveryDepth`.
