# A range recovery forgot the cancellation of a gateway whose key was revoked

**Found by** the independent review of the recovery's fixes, a model.

**How it showed.** A gateway with a revoked key cancelled a request key, and restarted with a new one. After a recovery without findings, the cancelled key paid.

**Cause.** The recovery finds the processes that may have answered by their active keys, and takes one that has certified its own key for the first. A cancellation needed no key.

**Fix.** A gateway that cannot sign cancels nothing.

That was incomplete: a later review lost a commit that only a lookup through such a gateway had shown. A process whose directory has a state file or a server generation
therefore counts as restarted, also with a new key. A fresh directory evaded that, so the same holds for any process that starts after the oracle has announced a revocation.
A key that `0ed8e51` has revoked was never announced, so its holder is still missed if it restarts in a fresh directory.

**Test.** `TestGatewayWithoutValidKeyCancelsNothing`, `TestNewKeyDoesNotHideRestartOfGateway`, `TestFreshDirectoryDoesNotHideGatewayWithRevokedKey`.

**Cost.** Such a gateway answers 503 to a cancellation, as it does to a transfer.
