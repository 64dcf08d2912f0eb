# A hold stayed pending after a recovery had given up its expiry

**Found by** the independent test of the operator's tools, a model.

**How it showed.** The sealing gateway and two disks were lost with the last expiries. After the accepted loss those holds kept their funds until the other gateway restarted.

**Cause.** Each gateway scans for due holds from a floor, which it had raised past holds that it had seen closed.

**Fix.** A gateway resets its floors when it supplies a recovery. It also resets them when it learns of an excluded disk. The independent test of the credentials, a model, noticed that an isolated gateway
answers the command's first question, and so counts as taking part, but then cannot supply anything.

**Tests.** `TestHoldExpiresAgainAfterLossOfItsExpiry` and `TestHoldExpiresAgainOnAGatewayThatSuppliedNothing`.

**Cost.** After a recovery each gateway scans the closed holds once, as after a restart.

**Rejected.** Raising a floor only once the scan's timestamp is sealed is not enough: the recovered log passes that timestamp without the expiry.
