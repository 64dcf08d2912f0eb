# A revoked signing key made valid records for 25 hours

**Found by.** The review of the documents' promises, a model: `security.md` said "until the key is revoked".

**How it showed.** A record that was signed after its key's revocation, and committed 24 hours later, passed `kalden verify`.

**Cause.** A gateway learned of a revocation only by polling its request row. So that a paused gateway could not spoil the log, it had a lease of
an hour, and the verifier had to accept whatever the lease allowed.

**Fix.** The revoking gateway first writes the key's ID to the oracle, which sends its list with every allocation whose client has an older
revision. A commit timestamp above the revocation's thus arrives with the list, and the gateway aborts. The revocation has record version 3, after which
the verifier accepts no record of the key. The root key's statement is unchanged, so an earlier `revoke-key` or an API client gets the same effect. The version byte needs no
signature: whoever can change it under a checkpoint can also remove the revocation.

A range recovery does not rebuild the list. It raises a floor instead, and a gateway signs again only once it has looked for its revocation above
that floor. A revocation commits only while the floor is that of its announcement. A restored cluster needs neither, because each gateway looks when it starts.

The review of the fix, a model, noticed that a recovery chooses a commit timestamp for an imported transfer that has lost its own, just below its successor's. That could now follow a revocation, and
spoil the log. It is now chosen below the revocation too: `TestRecoveryCommitsImportBeforeTheRevocationOfItsKey`.

| Rejected | Fault |
|---|---|
| Smaller constants | They reject honest old logs, and a short lease ties every transfer to one request range. |
| Merging the lists of the gateways in a recovery | All that knew the list can have restarted, while the one with the key was paused. |
| An unannounced revocation during an upgrade | Its commit can be delayed until other gateways have given up their lease. It is refused instead. |

**Tests.** `TestRevokedKeySignsNoValidRecord`, `TestRecordThatCommitsAfterARevocationIsInvalid`, `TestNoRecordCommitsAfterTheRevocationOfItsKey`,
`TestPausedGatewayCommitsNothingAfterARevocation`, `TestRevocationDoesNotCommitWithoutItsAnnouncement`, `TestRevokedKeyStaysUnusableAfterARecoveryOfTheOracle`,
`TestTimestampCarriesEveryEarlierAnnouncementOrAHigherFloor`.

**Cost.** Nine bytes per batch of timestamps once a key is revoked. Signing pauses for about a second after a recovery of the oracle. A signing key cannot be
revoked through an upgraded gateway until the upgrade is finished. Earlier releases cannot verify or restore a log with such a revocation.
A revocation by an earlier release keeps its 25 hours.
