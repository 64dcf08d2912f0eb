# No hold expired while the sealing gateway could not commit

**Found by** the independent transaction and connector tests, both models.

**How it showed.** After the sealer's signing key was revoked, or behind a cut link from the sealer to an account leader, holds stayed `PENDING` without end, although another gateway committed transfers. Voids were refused as `HOLD_EXPIRED`, so nothing released the funds.

**Cause.** Only the sealer expired holds, and sealing needs neither the signing key nor the account ranges, so no standby took over. Nobody expired holds while sealing itself was blocked.

**Fix.** Every gateway scans. A standby does so every 2 s, and acts on a shard whose oldest due hold has not changed since its previous scan, whatever the reason. Making the sealer resign would have needed a list of reasons. Acting on every overdue hold would make all gateways compete for a backlog. A scan whose window timeouts had shrunk now also continues at once; it doubled once per round, for up to 25 rounds.

**Test.** `TestStandbyExpiresHoldsThatTheSealerCannot`.

**Cost.** 32 background scans per gateway every 2 s, or every 30 s while the log does not grow. A standby's expiries are 2 to 4 s late.
