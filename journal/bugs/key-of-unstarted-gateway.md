# The key of a gateway that had never started could not be revoked

**Found by.** The independent test of the operator's procedures, a model.

**How it showed.** `revoke-key` answered `NotFound`, so a lost checkpoint key stayed valid for good.

**Cause.** The command and the gateway read the certificate only from the log, which gets it at a gateway's first start.

**Fix.** `revoke-key` also takes a key file, and `rotate-key` keeps the previous certificate beside the root key. The gateway commits that certificate and then the revocation, so the rules of the log are unchanged.

**Cost.** One small file per rotation. Such a revocation needs an upgraded gateway.

**Test.** `TestKeyOfAGatewayThatNeverStartedIsRevoked`.
