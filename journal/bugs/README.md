# Bugs

Every entry of this directory, by subsystem. The [first page](../README.md) leads to the main decisions.

## Accounts, transactions and holds

- [A busy account could stay spilled and unreadable](account-stays-spilled.md)
- [A garnishment committed and blocked nothing](blocked-amount-with-overdraft.md)
- [Calls of `kalden chaos` reach their deadline between sites](chaos-timeouts-between-sites.md)
- [A claim expired during a long draft](claim-expired-during-long-draft.md)
- [Concurrent updates of one account starved each other](concurrent-updates-starve.md)
- [A delayed copy of a prewrite blocked an account's reads for 2 s](delayed-duplicate-prewrite.md)
- [Calls fail on a nearly empty account at 30,000 transfers/s](empty-account-at-highest-rate.md)
- [The end of an outage numbered all spilled accounts at once](end-of-outage-numbers-all-accounts.md)
- [Entries behind a lock in doubt exceeded `memory_mib`](entries-behind-lock-exceed-memory.md)
- [Holds expired ever later while clients created them at a high rate](expiry-fell-behind-holds.md)
- [No hold expired while the sealing gateway could not commit](expiry-takeover.md)
- [A hold committed after its credit account had closed](hold-after-credit-account-closed.md)
- [A capture or void succeeded after the hold's deadline](late-capture.md)
- [One lock in doubt stopped its account after 131,072 entries](lock-in-doubt-stops-its-account.md)
- [One lock in doubt stopped a gateway's signing after an hour](lock-in-doubt-stops-signing.md)
- [A net amount beyond 64 bits hid a refusal's reason of higher precedence](net-overflow-hides-reason.md)
- [What an opening may do, and what its repetition answers](opening-roles-and-replays.md)
- [Partial captures of a hold starve its void](partial-captures-starve-void.md)
- [A refusal stored a reason of lower precedence](refusal-precedence.md)
- [Refused voids kept a hold from expiring](refusals-block-expiry.md)
- [A repeated opening showed a frozen account as open](repeated-opening-of-changed-account.md)
- [A contended reversal needs time for two drafts](reversal-needed-two-drafts.md)
- [A spilled account blocked reads from before its lock in doubt](spilled-account-blocks-earlier-reads.md)
- [A call was `NOT_ATTEMPTED` although its refusal had consumed the key](unanswered-refusal.md)
- [The entries behind many locks in doubt had no common bound](unspilled-entries-unbounded.md)
- [Updates stopped an account that had a lock in doubt](update-stops-account-behind-lock-in-doubt.md)
- [Consecutive account updates starved the account's transfers](updates-starve-transfers.md)
- [Waiting reads can exceed a node's memory](waiting-reads-exceed-memory.md)
- [Waiting reads made a store refuse writes](waiting-reads-refuse-writes.md)

## API and admission control

- [A backward step of a gateway's wall clock closes its gRPC connections](clock-step-closes-grpc-connections.md)
- [A new client refunded a whole transfer for empty amounts at an older gateway](empty-amounts-at-older-gateway.md)
- [An empty or null field moved the whole amount](empty-fields-widen-calls.md)
- [An escaped slash in an ID selected another account](escaped-slash.md)
- [A build with Go 1.27 deadlocked gRPC streams](go-1-27-deadlock.md)
- [Cancelled gRPC calls leaked their reservations](grpc-reservation-leak.md)
- [An incomplete gRPC request never ended](incomplete-grpc-request.md)
- [One large batch refused every other identity's transfers](large-batch-refusals.md)
- [A few calls with a field of 30 MiB took a gateway to 3 GiB](long-text-exhausts-gateway.md)
- [9,900 connections take a gateway beyond its stated memory](many-connections-exceed-gateway-memory.md)
- [Overload outlasts a restart of the cluster](overload-outlasts-restart.md)
- [An ID in the path silently replaced another in the body](path-id-conflict.md)
- [Overloading reads and waiting receipts still delay transfers](reads-still-delay-transfers.md)
- [A shutdown dropped the answer to a started batch](shutdown-drops-batch.md)
- [Transfers that waited for one range caused refusals of others](stalled-transfers-refuse-others.md)
- [Stream items and query parameters skipped documented checks](stream-item-checks.md)
- [Waiting statement pages held the other reads of their stream](waiting-pages-hold-stream.md)
- [No client could reverse a whole transfer at both gateways of an upgrade](whole-reversal-during-upgrade.md)

## Archive and key index

- [Periods do not age while the ledger is ahead](archive-age-uses-wall-clock.md)
- [An ordinary archive pass counted as a sign of damage](archive-pass-counted-as-damage.md)
- [No archive repair began after the only node of b2df62df was erased](archive-repair-skipped-after-erased-node.md)
- [The archive repair stopped posting for weeks, and was skipped after an erased node](archive-repair-stopped-posting.md)
- [A distrusted key index of a new store proved keys new](archive-repair-trusts-new-store.md)
- [A replica that missed the archive repair made keys pay again](archive-replica-missed-the-repair.md)
- [The guarantees promised calls without a cold majority unconditionally](cold-majority-promise.md)
- [A request range that a recovery started empty ignored the cancellations of the archive repair](empty-request-range-ignored-substitutes.md)
- [A request range that started empty lacked the substitutes that its backup preceded](empty-request-range-lacked-later-substitutes.md)
- [A request range that started empty lacked the repaired rows that its backup had missed](empty-request-range-lacked-repaired-rows.md)
- [The index check missed a node that returned later, and a review stopped a range that had moved](index-check-missed-returning-node.md)
- [A recent import could not resume without the history](key-index-shared-fence.md)
- [Without the history, a leader that lacked its key index refused all new keys](leader-without-key-index.md)
- [A lost cancellation of the first release was new again](lost-cancellation-of-first-release.md)
- [One replica's lost rows spread through the archive and the key index](lost-rows-spread-through-archive.md)
- [A range that moved faster than its key index refused all new keys](move-lost-key-index.md)
- [A read error stops the key index for good](read-error-stops-key-index.md)
- [The archive repair completed during the recovery of a cold range](repair-completed-during-cold-recovery.md)
- [A range could lose its last usable key index during a repair](repair-lost-last-key-index.md)
- [Resolvers refused the proof on which the gateways posted](resolver-refused-proof-of-gateways.md)
- [A resolver rolled back a commit whose request row the archive had lost](resolver-rolled-back-lost-commit.md)
- [A review accepted keys that nothing proved new](review-accepted-undecided-keys.md)
- [A hold did not expire while no index decided its key](review-stopped-expiries.md)
- [The upgrade from storage format 3 deleted archived request rows](upgrade-deleted-archived-requests.md)

## Backup and restore

- [The role `admin` forged the history, and the audit passed](admin-forges-history.md)
- [A block-level clone confirmed for the attached backup](backup-clone-confirms.md)
- [An old copy of a backup passed for the original](backup-copy-with-reused-inode.md)
- [The backup did not repeat a failed search beside a duplicate lock](backup-delayed-failed-search-beside-lock.md)
- [A delayed or paused writer undid a detach](backup-detach-undone.md)
- [The backup fell behind a sustained load without bound](backup-falls-behind-sustained-load.md)
- [A restarted writer released receipts beside a lost file](backup-forgets-lost-file.md)
- [A hung read stopped a new backup writer](backup-hangs-on-a-read.md)
- [A new backup was reported 49 days behind](backup-lag-of-the-empty-checkpoint.md)
- [A restore lost captures behind an update of their hold](backup-missed-commit-in-cell.md)
- [Two clusters could write one backup](backup-of-two-clusters.md)
- [A cancellation could be removed from a backup](backup-outcomes-were-unsigned.md)
- [A repair could overwrite a good bundle](backup-repair-trusts-cluster.md)
- [The role `backup` forged a snapshot](backup-role-forges-snapshot.md)
- [One unreadable object stopped the scan, but not the receipts](backup-scan-stops-at-unreadable-file.md)
- [A backup had an opening that never committed](backup-stores-uncommitted-opening.md)
- [A damaged bundle of a failed round stopped the backup](backup-stuck-on-damaged-bundle.md)
- [`--base-backup` refused a backup that had just become whole](base-backup-of-whole-backup.md)
- [A restored cluster's first checkpoint was older than a released one](checkpoint-goes-back-after-restore.md)
- [A damaged manifest and checkpoint were never repaired together](damaged-manifest-and-checkpoint.md)
- [One damaged old snapshot made all history unreachable](damaged-old-snapshot-blocks-history.md)
- [A delayed call of the backup started a restored ledger ahead](delayed-backup-call-misdates-restore.md)
- [A deleted S3 lock ended `backup run`](deleted-s3-lock-ends-writer.md)
- [A rehearsal's cluster file detached the real backup](detach-through-another-cluster.md)
- [A writer of an earlier release made an honest backup look edited](earlier-writer-invalidates-attestation.md)
- [An edited clock sample made a restore reuse timestamps](edited-clock-sample.md)
- [An edited manifest took over the restored cluster](edited-manifest.md)
- [A writer's first manifest passed for an old copy](first-manifest-has-the-writers-time.md)
- [A forged base of a partial backup let a cancelled key pay](forged-base-backup.md)
- [A forged wall time added a day to the lead of a ledger](forged-wall-time-adds-to-lead.md)
- [A fork of an idle ledger started in the future](fork-of-idle-ledger-starts-ahead.md)
- [A hung read outside a round stops sealing, audits and repairs](hung-background-read.md)
- [A live copy of a backup of format 1 was restored](live-copy-of-format-1.md)
- [Many prefixes stopped the backup](many-prefixes-stop-backup.md)
- [Many reversals or captures stopped all snapshots](many-reversals-stop-snapshots.md)
- [A new manifest took a partial export for a whole one](new-manifest-trusts-existing-export.md)
- [A new writer failed beside an unreadable object on S3](new-writer-beside-unreadable-s3-object.md)
- [A new writer converted the backup of a running cluster of the first release](new-writer-converts-first-release-backup.md)
- [The old cluster acknowledged transfers after a restore](old-cluster-posts-after-restore.md)
- [A partial backup could not repair a hash tile](partial-backup-cannot-repair-hash-tile.md)
- [A partial backup never started on S3](partial-backup-never-starts-on-s3.md)
- [A past balance of 0 needed the history](past-balance-of-unused-account.md)
- [A receipt was released over an unsynced manifest](receipt-before-manifest-sync.md)
- [Removed identities still brought a revoked `admin` back](removed-identities-without-old-directory.md)
- [Removed identities brought a revoked `admin` back](removed-identities.md)
- [A backup that was renamed in a round lacked a receipt](renamed-backup-lacks-receipt.md)
- [A restore accepted a start time nine minutes ahead](restore-accepts-future-start.md)
- [A parallel restore took a damaged output for an empty one](restore-accepts-truncated-stream.md)
- [A restore fenced a running cluster](restore-beside-live-writer.md)
- [A restore took an unreachable cluster for a stopped one](restore-beside-unreachable-cluster.md)
- [A rehearsal's checkpoint let a backup do without its attestation](restore-checkpoint-removes-attestation.md)
- [A parallel restore ended although a node had lost its store](restore-ends-without-lost-disk.md)
- [A restore forgot the cancellations of the archive repair](restore-forgot-substitute-cancellations.md)
- [A restore issued a revoked `admin` credential again](restore-issues-revoked-admin.md)
- [A new cluster kept the seeds of another cluster's topology](restore-keeps-old-seeds.md)
- [A parallel restore kept the output of a damaged file](restore-keeps-unverified-task.md)
- [A restore kept a closing without the end of the block that it needed](restore-kept-record-without-its-unblocking.md)
- [A parallel restore destroyed stores](restore-node-destroys-store.md)
- [A restore claimed to be complete beyond omitted attempts](restore-omits-acknowledged-attempts.md)
- [A restore hung or panicked on a full disk](restore-on-full-disk.md)
- [A repeated parallel restore restored another backup](restore-reuses-stale-plan.md)
- [A restore with slow clocks can issue timestamps again](restore-with-slow-clocks.md)
- [A restored import had gaps](restored-import-has-gaps.md)
- [`s3:/bucket` was a local directory](s3-location-opens-directory.md)
- [Ordinary faults of S3 ended restores and stopped receipts](s3-transient-faults.md)
- [A server that was lost after a parallel restore blocked the cluster](server-lost-after-parallel-restore.md)
- [`backup run --once` exited with 1 after a successful repair](single-backup-fails-after-repair.md)
- [`backup run --once` succeeded with a backup that a restore refused](single-backup-lacks-attestation.md)
- [`backup run --once` stored nothing beside a lost request range](single-backup-waits-for-sealer.md)
- [With a large `timeout_scale`, a backup never got its attestation](slow-sealer-leaves-backup-unattested.md)
- [A changed manifest started a restored ledger three years ahead](unattested-release-limit.md)
- [An unreadable manifest on S3 stopped the receipts](unreadable-s3-manifest-stops-receipts.md)
- [An unsealed revocation made the snapshots invalid](unsealed-revocation-refuses-snapshot-restore.md)
- [A verified snapshot hid a changed entry of the catalog](verified-snapshot-with-changed-entry.md)
- [A writer on a missing mount said only "backup is current"](writer-silent-beside-attached-backup.md)
- [A manifest with the timestamp 0 needed no attestation](zeroed-manifest-skips-attestation.md)

## Changing servers and credentials

- [An action of an outage was lost with its gateway's disk](action-lost-with-gateway-disk.md)
- [A restart admitted all credentials while only the gateway had the record of a new CA](authority-record-lost-after-restart.md)
- [`kalden bench` posted to the bank's ledger](bench-posts-to-ledger-of-environment.md)
- [A busy survivor hid a gap of the archive from the plan](busy-survivor-hid-archive-gap.md)
- [A rotation of the API's CA stopped all calls behind a load balancer](ca-rotation-omits-load-balancers.md)
- [Directory commands skipped their checks if the cluster did not answer](checks-skipped-without-an-answer.md)
- [A change of the credentials could miss its record](credential-change-hidden-by-stale-file.md)
- [A change of credentials had no record](credential-changes-without-record.md)
- [The record of a credential that had posted was lost with its gateway's disk](credential-record-lost-with-gateway.md)
- [A credential worked before its record was durable](credential-used-before-its-record.md)
- [Commands were denied to their documented roles](documented-roles-denied.md)
- [In an outage during an upgrade, a gateway of the earlier release took every command](earlier-gateway-took-every-call.md)
- [An empty or repeated flag widened a command](empty-or-repeated-flag.md)
- [A failed `init add` could not be repeated](failed-init-add-not-repeatable.md)
- [A rewritten pending action was signed as genuine](forged-pending-action.md)
- [A gateway with a full disk stalled a range recovery](full-gateway-disk-stalls-recovery.md)
- [`credential grant` gave the role `post` to an identity that nobody had named](grant-gives-post-to-unnamed-identity.md)
- [A gateway that reached no node stalled a range recovery](isolated-gateway-stalls-recovery.md)
- [The key of a gateway that had never started could not be revoked](key-of-unstarted-gateway.md)
- [A killed `kalden transfer` had not printed its request key](killed-command-hides-request-key.md)
- [An omitted prefix list allowed every account](omitted-prefixes-allow-every-account.md)
- [A copy of the operator directory could not revoke a credential](operator-directory-alone.md)
- [A gateway that reached no survivor refused a range recovery](partly-cut-gateway-refuses-recovery.md)
- [A recorded credential was refused after a restart with a full disk](recorded-credential-refused-after-full-disk.md)
- [The removal of a node that never started left its replicas](removal-of-unstarted-node.md)
- [A repeated command took existing names for durable ones](repeated-command-not-durable.md)
- [A repeated credential name outlasted its revocation, and blocked a restore](repeated-credential-name-in-commands.md)
- [A credential with a repeated name had no record](repeated-credential-name-without-record.md)
- [A replaced gateway ran again, and committed for a revoked credential](replaced-gateway-ran-again.md)
- [A replaced node made the ranges grow to six voters](replaced-node-forgets-three-voters.md)
- [A replaced server took its name back](replaced-server-took-its-name-back.md)
- [Ranges kept waiting after the replacement of a node that never started](replacement-of-unstarted-node.md)
- [A rolling restart cancelled a decommissioning](restart-cancelled-decommissioning.md)
- [A rolling restart stopped the only gateway that served](restart-stopped-only-serving-gateway.md)
- [After a full disk, a returned credential posted without a record](returned-credential-after-full-disk.md)
- [After a full disk, a revocation had no record](revocation-without-record-after-full-disk.md)
- [`rolling-restart` stopped a second voter, and the only running gateway](rolling-restart-stops-second-voter.md)
- [`rotate-ca drop` could not be repeated](rotate-ca-drop-not-repeatable.md)
- [The outage runbook settled a service's key under the operator's identity](runbook-settles-key-under-wrong-identity.md)
- [Slow syncs of a gateway refused a changed credential](slow-sync-refused-credential.md)
- [After a crash beside the stale marker, a gateway refuses unchanged credentials](stale-marker-refuses-unchanged-credentials.md)
- [`--amounts 1,000` refunded one cent](thousands-separator-refunds-one-cent.md)
- [A node needs a readable parent directory](unreadable-parent-directory.md)

## Evidence, audits and witnesses

- [Some administrative calls got no record](admin-call-without-record.md)
- [A rebuild of the search index ended an audit without a report](audit-during-index-rebuild.md)
- [The audit hung beside waiting history](audit-hangs-beside-waiting-history.md)
- [The audit printed no report for a missing sealed record](audit-missing-sealed-record.md)
- [An audit of a ledger with nothing sealed had a cryptic error](audit-of-unsealed-ledger.md)
- [`kalden audit` passed without having read the search index](audit-passes-without-index.md)
- [A full audit passed without the totals that an earlier release had dropped](audit-skips-dropped-totals.md)
- [An audit took an unknown history for none](audit-waives-unknown-history.md)
- [After ordinary batch payments, `kalden audit` could never pass again](batch-payments-stop-audit.md)
- [A checksum round took the index of a round that had timed out](checksum-round-takes-earlier-index.md)
- [Cosigned calls ignored a change of a witness's key](cosigned-receipt-ignores-changed-policy.md)
- [Cosigned calls failed although the quorum signed before their deadline](cosigned-wait.md)
- [A checkpoint of detached witnesses was served as cosigned](detached-witness-checkpoint.md)
- [An export reported all records despite a lost file](export-ignores-lost-files.md)
- [The log recorded actions that the gateway had not accepted](false-admin-record.md)
- [The roles `backup` and `witness` could release a fork's checkpoint](foreign-checkpoint-released.md)
- [A hung or full disk of a gateway refused its administrative calls](gateway-disk-blocks-admin-calls.md)
- [A gateway stays suspended until the release of its certificate's ranges](gateway-suspended-until-release.md)
- [Incremental audits forgot a history that was not checked](incremental-audit-forgets-waived-history.md)
- [Incremental audits never checked the search index or an unchanged open hold again](incremental-audit-skips-index-and-holds.md)
- [A log cursor beyond a restored log was no mismatch](log-cursor-beyond-the-end.md)
- [A returning gateway signs with a sealed certificate that a recovery has lost](lost-sealed-certificate.md)
- [Transfers under a lost unsealed certificate block a range recovery](lost-unsealed-certificate-blocks-recovery.md)
- [The receipt of a partial reversal showed the amounts of denied postings](partial-reversal-reveals-postings.md)
- [A range recovery ignored the copy of an unused key's certificate](recovery-ignored-certificate-copy.md)
- [A restarted gateway needs the tail of its unsealed certificate](restarted-gateway-needs-certificate-tail.md)
- [A revoked signing key made valid records for 25 hours](revoked-key-signs-valid-records.md)
- [A sealer that kept falling behind was never replaced](slow-sealer.md)
- [An increase of the tails added an unavailable one](unavailable-tail-was-added.md)
- [A gateway with unsealed certificates stayed unready after a restart](unsealed-certificate-blocks-restart.md)
- [`backup verify` did not read the hash tiles on S3](verify-accepts-lost-hash-tile.md)
- [An empty flag disabled a verification](verify-empty-flag.md)
- [`backup verify` refused a backup that a restore accepted](verify-refuses-unsealed-revocation.md)
- [A witness that cosigned a rehearsal refused the real log](witness-cosigns-rehearsal.md)
- [A gateway with a wrong tail count hid transfers and misplaced cancellations](wrong-tail-count.md)

## Go client and load balancers

- [The Go client moved a short backlog to a distant site](client-backlog-moved-to-distant-site.md)
- [Concurrent batches got no outcomes on a slow link](client-backlog-sent-calls-too-late.md)
- [A Go client's first batch waited behind its own receipts](client-batch-waits-behind-receipts.md)
- [Balance reads waited behind statement pages](client-bulk-reads.md)
- [Calls stayed at a site that was cut off](client-calls-at-unready-gateway.md)
- [Java and TypeScript kept their calls at a very slow gateway](client-calls-stayed-at-slow-gateway.md)
- [The longest timeout expired at once](client-deadline-overflow.md)
- [One denied read failed permitted calls](client-denied-stream.md)
- [A repeated batch never ended on a slow link](client-expired-calls-were-uploaded.md)
- [Repeated reads never finished on a slow link](client-expired-reads-filled-the-link.md)
- [An operation threw an exception if its deadline had passed](client-expired-timeout.md)
- [Expired calls filled the memory of all three clients](client-expired-unary-calls-were-buffered.md)
- [A new client's first call went to a gateway that was not ready](client-first-call-at-unready-gateway.md)
- [The Go client's first calls failed at a hung or isolated gateway behind a proxy](client-first-calls-failed-behind-proxy.md)
- [The Go client returned INVALID for a committed transfer](client-invalid-after-commit.md)
- [The Java client took the delay of its own transport for silence](client-java-took-its-transport-for-silence.md)
- [Transfers failed on a link that was a little too slow](client-link-just-below-its-load.md)
- [A call with a long deadline kept the Go client's other calls on a slow link](client-long-call-kept-others-on-slow-link.md)
- [The Go client merged the responses of two attempts](client-merged-responses.md)
- [An oversized request was retried as an overload](client-oversized-request.md)
- [The Java and TypeScript clients sent requests that encoding had altered](client-request-altered-by-encoding.md)
- [A call that nginx reset was not repeated](client-reset-by-proxy-was-final.md)
- [A gateway's restart throttled the clients' unary calls](client-restart-throttled-unary-calls.md)
- [The Go client kept presenting a revoked certificate](client-revoked-certificate.md)
- [Several waiting methods took the whole limit of unary calls](client-several-waiting-methods.md)
- [A large result on a slow link counted as silence](client-slow-link.md)
- [The client cancelled a slow upload that would have met its deadline](client-slow-upload-is-cancelled.md)
- [The Go client stayed with a gateway that its requests did not reach](client-stalled-requests.md)
- [A busy client stayed at a failed gateway behind nginx](client-stays-at-failed-gateway-behind-nginx.md)
- [The Go client never left a hung gateway behind nginx](client-stays-at-hung-gateway-behind-nginx.md)
- [The client kept its calls on a degraded link to one gateway](client-stays-on-degraded-link.md)
- [The Java and TypeScript clients never recovered from an outage](client-stream-reset-livelock.md)
- [The TypeScript client reported committed transfers as not attempted](client-typescript-dropped-last-results.md)
- [Unary calls stayed at an isolated gateway](client-unary-at-unready-gateway.md)
- [A burst of unary calls never ended behind nginx](client-unary-burst.md)
- [Unary calls kept the Go client's reads at an isolated gateway](client-unary-call-kept-reads-at-isolated-gateway.md)
- [A unary call stayed at a gateway that fell silent after expired reads](client-unary-call-stayed-at-silent-gateway.md)
- [The TypeScript client took its own upload for silence](client-upload-hid-heartbeats.md)
- [Waiting receipts failed a client's openings and cancellations](client-waiting-calls-blocked-other-methods.md)
- [A large backlog made the send window several seconds long](client-window-counted-late-ticks.md)
- [The Java client could not use a gateway that `init` had accepted](java-host-with-underscore.md)
- [nginx kept sending calls to a gateway that hung](nginx-keeps-connections-to-hung-gateway.md)
- [nginx kept a restarted gateway marked as failed](nginx-keeps-gateway-failed.md)
- [nginx that ends TLS never left a gateway that was not ready](nginx-never-leaves-unready-gateway.md)
- [`status` said `STOPPED` while transfers committed](status-of-isolated-gateway-behind-nginx.md)
- [The TypeScript client did not check a class instance](typescript-getters-unchecked.md)
- [The TypeScript client sent its calls to the proxy for plain HTTP](typescript-http-proxy.md)
- [The TypeScript client dropped its connection during a slow upload](typescript-ping-behind-upload.md)
- [The TypeScript client waited forever for a handshake](typescript-unfinished-handshake.md)

## Import

- [A batch with one original time on one account timed out](batch-with-original-time-times-out.md)
- [Concurrent imports posted the same rows twice](concurrent-imports-post-rows-twice.md)
- [A statement could not show thousandths of an ounce](currency-without-minor-unit.md)
- [An import skipped a row that equalled one of an earlier release's import](import-after-earlier-release.md)
- [`import` and `feed --follow=false` failed at 1 Mbit/s](import-and-feed-on-slow-link.md)
- [With `--allow-equal-rows`, a corrected first row posted the whole file again](import-changed-first-row.md)
- [An import ignored a changed time of an opening](import-changed-opening-time.md)
- [An import posted a copy whose time had changed](import-copy-at-another-time.md)
- [A cumulative file posted a day twice](import-cumulative-file.md)
- [An import call and an account update waited for each other for 2 s](import-deadlocks-with-account-update.md)
- [A denied import committed its first 4,096 rows](import-denied-after-first-rows.md)
- [An import skipped a row that equalled the whole of an earlier file](import-equal-first-row.md)
- [An import during an upgrade dropped its external IDs](import-external-ids-during-upgrade.md)
- [An unquoted thousands separator changed an amount](import-extra-field.md)
- [Ignoring one column dropped another](import-ignored-column.md)
- [Separate JSON lines became one transfer](import-merged-transfers.md)
- [Overlapping runs mixed two versions of a file](import-mixed-versions.md)
- [A JSON line's amount was posted once for each element of its postings](import-multiplies-amount-by-postings.md)
- [An import missed a net amount whose postings had another order](import-net-amount-in-another-order.md)
- [An import missed a copy whose net amount matched on one side only](import-net-amount-on-one-side.md)
- [An import missed a net amount that its own file repeated](import-net-amount-within-one-file.md)
- [A limited credential took over another's import](import-of-another-identity.md)
- [Imports before the year 1426 were not ordered](import-order-before-1426.md)
- [A renumbered file with another time zone was posted twice](import-other-format-and-ids.md)
- [A rerun with another time zone posted rows twice](import-other-time-zone.md)
- [An import found an overflow only after it had written](import-overflow-of-existing-balance.md)
- [A transfer whose posting had only nulls opened an account](import-posting-of-nulls.md)
- [An import reported a refusal for a transfer that had committed](import-refusal-after-commit.md)
- [A rerun accepted a file without its last committed row](import-removed-row.md)
- [An import posted a payment twice despite its external ID](import-repeated-external-ids.md)
- [A cumulative file repeated another file's row behind a later entry](import-repeats-row-behind-later-entry.md)
- [A cumulative file repeated another file's rows behind its own entry](import-repeats-row-behind-own-entry.md)
- [A rerun of an import failed behind nginx](import-rerun-exhausts-proxy.md)
- [Rows that were appended to an imported file overdrew an account](import-rerun-skips-funds-check.md)
- [An import could not resume at 500 kbit/s](import-resume-on-slow-link.md)
- [An import signed an external ID that a spreadsheet had rounded](import-rounded-external-id.md)
- [Transfers with rounded IDs became one](import-rounded-ids.md)
- [A row above the header was dropped](import-row-above-header.md)
- [An import skipped rows that preceded a wider header](import-rows-before-wider-header.md)
- [An import read a second header as an account](import-second-header.md)
- [Two stray quotes dropped a transfer](import-stray-quote.md)
- [An import posted the sum of earlier rows again](import-sum-of-rows-with-one-external-id.md)
- [An import refused a title of words and dates](import-title-of-five-words.md)
- [A credential without the role `post` moved money through an import](import-without-role-post.md)
- [An import was denied a transfer that could not be a copy](import-zone-check-denied.md)
- [The retry of a committed import was `INVALID` after a clock step](original-time-replay.md)

## Monitoring and the console

- [Cancelled admin reads ran until their deadline](abandoned-admin-reads.md)
- [The console linked a committed hold's ID, and then denied it](console-denies-committed-hold.md)
- [The console misreported records, holds and latencies](console-misreports.md)
- [The console rejected valid request keys](console-request-keys.md)
- [The test of the overview waited for a lock by chance](console-test-lock.md)
- [The console's test paused nodes that had left the oracle](console-test-paused-former-voters.md)
- [The diagnosis called a cluster healthy while searches failed](diagnosis-omits-index-lag.md)
- [The diagnosis said "No money is moving" while transfers committed](diagnosis-probe-timeouts.md)
- [The overview failed while the oldest lock was that of a hold](overview-failed-on-lock-of-hold.md)
- [A partial status counted ranges twice](partial-status-counts-twice.md)
- [The status blamed placement for an outage of the oracle](probes-use-up-status-deadline.md)
- [The list of ranges had gaps without saying so](range-list-had-gaps.md)
- [A range without a route never counted as unavailable](range-without-route-was-available.md)
- [`/readyz` passed while the gateway could not sign](readiness-without-signing.md)
- [Deadlines below the round trip made a healthy range unavailable](short-deadlines-marked-range-unavailable.md)
- [The status counted more unavailable ranges than ranges](status-counts-more-unavailable-than-ranges.md)
- [Status failed in an outage at a large timeout scale](status-missed-its-deadline.md)
- [Waiting history was reported as stopped money](waiting-history-reported-as-stopped-money.md)

## Placement

- [Status and drain ignored a cut link between two voters](cut-link-reported-safe.md)
- [The dead server of a power cut could not be decommissioned](decommission-refused-after-power-cut.md)
- [A decommissioning made placement forget the drain](decommissioning-forgot-the-drain.md)
- [A decommissioning of two nodes never ended](decommissioning-keeps-oracle-voters.md)
- [A decommissioning took the last seed of a gateway](decommissioning-took-last-seed.md)
- [A long split key broke the audit for good](long-split-key.md)
- [After a long outage of one rack, another rack acknowledged transfers alone](one-rack-gets-majority.md)
- [The oracle grew to four voters, and one rack's loss then stopped all transfers](oracle-grows-to-four-voters.md)
- [The oracle shrank to two live voters beside a dead node](oracle-shrinks-beside-dead-node.md)
- [A range stayed with two voters in one rack](placement-partition-starved.md)
- [Placement: schedule copysets, not ranges](placement.md)
- [A repair restarted its own timeout](repair-restarts-its-own-timeout.md)
- [A repair waited 30 minutes for a node that its leader could not reach](repair-waited-for-unreachable-node.md)
- [Orphan locks stayed for seconds while placement was down](routes-without-placement.md)
- [A system range could shrink onto two drained nodes](shrinking-kept-drained-voters.md)
- [The choice of a split key read the disk on the event loop](split-key-read-on-loop.md)
- [Six nodes in uneven racks silently had three voters](uneven-racks-get-three-voters.md)
- [Waiting ranges starved the repair of others](waiting-ranges-starve-other-repairs.md)

## Range recovery

- [`accept-data-loss` reported that every range serves while some had no leader](accept-data-loss-denies-waiting-ranges.md)
- [An interrupted `accept-data-loss` could not be repeated beside a stopped gateway](accept-data-loss-not-repeatable.md)
- [`accept-data-loss` rejected the address of an awaited node](accept-data-loss-rejects-address.md)
- [`accept-data-loss` let ranges serve without their lost entries](accepted-data-loss.md)
- [A gap in the archive blocked the recovery of other ranges](archive-gap-blocks-recovery.md)
- [Gateways kept state that a recovery of the journal had set back](caches-outlive-journal-recovery.md)
- [A cold range with a majority and a gap needed a restore](cold-range-gap-needs-a-restore.md)
- [A recovery of the archive renumbered the entries of an account](cold-recovery-renumbers-split-history.md)
- [A gateway of an earlier release left the locks of an attempt without a record](earlier-gateway-left-unrecorded-locks.md)
- [A gateway of an earlier release skipped the newer checks of a recovery](earlier-gateway-skipped-recovery-checks.md)
- [A restarted gateway served the history of excluded stores](gateway-forgot-excluded-stores.md)
- [An orderly restart of a gateway erased the only copy of records](gateway-restart-erased-records.md)
- [A gateway that failed during a range recovery needed no erased disks](gateway-that-fails-after-plan-needs-no-erasure.md)
- [A hold stayed pending after a recovery had given up its expiry](hold-not-expired-after-recovery.md)
- [Lookups evicted a gateway's only copy of records](lookups-evicted-records.md)
- [A recovery of placement silently forgot `rack prefer`](placement-recovery-forgets-site-order.md)
- [A gateway dropped its newest records with over 128 tails](recent-records-many-tails.md)
- [A range recovery after an import still needed the history](recovery-after-import-needs-history.md)
- [A delayed commit applied half of a transfer that a recovery had rolled back](recovery-applied-delayed-commit-in-part.md)
- [A range recovery attached the previous cluster's backup](recovery-attaches-restored-backup.md)
- [A range recovery turned paid keys into cancelled ones](recovery-changed-outcome-of-repeated-key.md)
- [A cold range of request rows needed the history for its recovery](recovery-cold-request-range-needed-history.md)
- [A recovery called records missing that a gateway had](recovery-did-not-ask-gateways-for-records.md)
- [A range recovery rolled back transfers that span the last checkpoint](recovery-disproves-later-commit.md)
- [A range recovery asked to accept a loss that an idle backup ruled out](recovery-doubted-idle-backup.md)
- [A range recovery dropped the opening of a hold's credit account](recovery-dropped-opening-that-a-hold-needs.md)
- [A range recovery dropped cancellations and refusals after a missed change of the tails](recovery-dropped-outcomes-of-missed-tail.md)
- [A range recovery during an upgrade erased the gateways' records](recovery-during-upgrade.md)
- [`range recover --dry-run` denied a loss while no survivor ran](recovery-empty-plan.md)
- [A range recovery ended a conflict](recovery-ended-conflict.md)
- [A range recovery took records from the backup of a rehearsal](recovery-foreign-backup.md)
- [A range recovery forgot the cancellation of a gateway whose key was revoked](recovery-forgot-cancellation-of-revoked-gateway.md)
- [A range recovery lost cancellations of storage format 1](recovery-format-1.md)
- [A range recovery found missing records only after it had excluded the disks that have them](recovery-found-missing-records-after-exclusion.md)
- [A range recovery from the third replica misses a conflict](recovery-from-third-replica-misses-conflict.md)
- [An accepted loss left purged transfers in the balances](recovery-gave-up-purged-commit.md)
- [A range recovery rolled back a commit that a block or a hold needed](recovery-ignored-rules-of-terms.md)
- [A range recovery continued with more tails than had ranges](recovery-invented-tail-count.md)
- [A range recovery kept an ended attachment without a warning](recovery-kept-attachment-without-warning.md)
- [A range recovery assumed an overdraft limit that never arrived](recovery-kept-limit-beside-block.md)
- [A repeated range recovery ignored the backup, but reported its recovery point](recovery-late-backup.md)
- [A range recovery leaves two tails in one range](recovery-leaves-two-tails-in-one-range.md)
- [A recovery of the journal could lose what the archive repair had found](recovery-lost-archive-repair-head.md)
- [Many unanswered commits blocked a range recovery](recovery-many-unanswered-commits.md)
- [A range recovery lost records after a missed decrease of the tails](recovery-missed-decrease-of-tails.md)
- [A range recovery applied half of a transfer behind a duplicate lock](recovery-missed-entry-behind-duplicate-lock.md)
- [A range recovery missed the locks on a node of an earlier release](recovery-missed-locks-of-earlier-release.md)
- [A range recovery missed a gateway that was removed during an upgrade](recovery-missed-removal-during-upgrade.md)
- [Two ranges served one key after a range recovery](recovery-missed-split.md)
- [A range recovery needed no erased disks for a gateway that only its key showed](recovery-missed-unregistered-gateway.md)
- [A range recovery failed for a reopening that a netted transfer needed](recovery-model-admitted-netted-transfer.md)
- [Traffic on other ranges made a range recovery report a possible loss](recovery-needs-acceptance-after-traffic.md)
- [A range recovery in a restored cluster was refused after the exclusion](recovery-needs-unattached-history.md)
- [The recovery of the journal forgot the attached backup](recovery-of-attachment.md)
- [The recovery of the oracle forgot changes of the tails, and adopted a gateway's clock](recovery-of-oracle.md)
- [A range recovery could not name a node that was replaced at a new address](recovery-previous-address.md)
- [Range recovery decides an unanswered commit by the state that its accounts have kept](recovery-reads-purged-state.md)
- [A range recovery was refused after it had excluded the last intact disks](recovery-refused-after-exclusion.md)
- [A key with two outcomes blocked a range recovery](recovery-refused-repeated-key.md)
- [A recovery is refused if the archive's survivor lacks the history and a period](recovery-refused-survivor-without-history.md)
- [A range recovery assumed a second void of one hold](recovery-released-hold-twice.md)
- [The report of a range recovery exceeded the message limit](recovery-report-size.md)
- [A range recovery silently rolled back a commit that a refusal had shown](recovery-rolled-back-commit-that-a-refusal-showed.md)
- [A range recovery rolled back an unanswered commit that a read had shown](recovery-rolled-back-read-commit.md)
- [A range recovery took a silent or restarted gateway for one without outcomes](recovery-silent-sources.md)
- [A range recovery offered a loss, and was refused after its acceptance](recovery-spent-deposit.md)
- [A range recovery assumed that attempts and locks are short](recovery-time-windows.md)
- [A range recovery trusted a revoked key and an unattested field of a backup](recovery-trusted-forged-backup.md)
- [A range recovery trusted an old copy of an idle backup](recovery-trusted-old-copy-of-idle-backup.md)
- [A range recovery took a replacement for the gateway that it had replaced](recovery-trusted-replacement-gateway.md)
- [A range recovery ignored a commit that only the resolvers had finished](recovery-unanswered-commit.md)
- [A range recovery released a log that it had not checked](recovery-unchecked-log.md)
- [A range recovery believed uncommitted request rows, and decided each attempt alone](recovery-unconfirmed-rows.md)
- [A recovery never ended beside a drained node](recovery-waited-beside-drained-node.md)
- [A range recovery misjudged what its survivor lacked](recovery-watermark.md)
- [A range without a replica of its own needed a restore](recovery-without-own-survivor.md)
- [A repeated range recovery advised a restore of an intact ledger](repeated-recovery-advised-restore.md)
- [A repeated range recovery kept a part of a transfer](repeated-recovery-kept-part-of-a-transfer.md)
- [A repeated range recovery turned paid keys into cancelled ones](repeated-replay-changed-repeated-key.md)
- [A second range recovery damaged the sealed log](second-recovery-repeats-journal-versions.md)

## Replication and networking

- [A damaged replica was never rebuilt by a leader that had joined after its failure](damaged-replica-unknown-leader.md)
- [A distant node kept a far slower one from handing over](distant-node-blocked-handover.md)
- [A follower needs snapshots without end](endless-snapshots.md)
- [A leader passed lost evidence on to a follower that never had it](evidence-row-counts.md)
- [The jitter of one peer delayed the handover of a starved leader](jitter-of-one-peer-delays-handover.md)
- [The jitter of one peer hides a starved leader](jitter-of-one-peer-hides-starved-leader.md)
- [A removed replica stayed if its notice was lost](lost-removal-notice.md)
- [One replica's lost rows spread through its snapshots](lost-rows-spread-through-snapshots.md)
- [A node with forwarders took no detour to placement](no-detour-with-forwarders.md)
- [Queued requests kept their frames in memory](queued-requests-keep-frames.md)
- [An operator's command failed the reads of a final range](range-listing-fails-reads-of-final-range.md)
- [A recovered node kept a slow one from handing over](recovered-node-blocked-handover.md)
- [A cut link moved no leader after an earlier cut](second-cut-moved-no-leader.md)
- [Send queues can exceed a node's memory](send-queues-exceed-memory.md)
- [A leader that was a few milliseconds slow kept its ranges](slightly-late-sender.md)
- [A slow follower delayed the snapshots of ranges that it does not hold](slow-follower-blocks-other-snapshots.md)
- [A follower with slow reads exceeded its `memory_mib`](slow-follower-exceeds-memory.md)
- [A slow follower with many ranges still exceeded its `memory_mib`](slow-follower-with-many-ranges.md)
- [A slow forwarded path failed again and again](slow-forwarded-path-failed-repeatedly.md)
- [Slow reads move the leader without end](slow-reads-move-leader.md)
- [Slow rounds on all nodes starve a repair](slow-rounds-starve-repair.md)
- [A snapshot waited for the scan of an audit](snapshot-waits-for-audit.md)
- [An overloaded range executed only stale reads](stale-reads-fill-the-queue.md)
- [The term of a removed replica hid later leaders](term-of-removed-replica.md)
- [An unconfirmed snapshot took rows from its receiver](unconfirmed-snapshot-took-rows.md)
- [A voter that had missed a split kept a range of six waiting](voter-missed-split.md)

## Restarts and old copies of disks

- [Answers that rested on unsynced state](answers-from-unsynced-state.md)
- [Nodes with one data directory path shared a volatile anchor](containers-share-a-volatile-anchor.md)
- [A copied store is never synced](copied-store-is-never-synced.md)
- [The history check never ended between sites](history-check-times-out-between-sites.md)
- [A history range resumed without the history that had been attached](history-waits-ended-without-attached-history.md)
- [History waited for a voter that could not join](history-waits-for-voter-that-cannot-join.md)
- [A lost server that returned first kept its replacement out](lost-server-returned-first.md)
- [An image of a machine is trusted](machine-image-is-trusted.md)
- [A power loss can keep neither of Pebble's markers](marker-lost-at-power-loss.md)
- [A missed split beside a voter that could not join stopped all transfers](missed-split-beside-silent-voter.md)
- [A change of address could retire a store that ranges needed](new-address-retired-needed-store.md)
- [A shrinking oracle voids a fence](oracle-shrink-voids-fence.md)
- [The original of a moved node took its name during a restart](original-took-name-during-restart.md)
- [A power cut at a period's last page kept the archive waiting](power-cut-at-last-page.md)
- [A power cut at a membership change kept a history range waiting](power-cut-at-membership-change.md)
- [A rack on old images needs all four other voters](rack-on-images-needs-four-voters.md)
- [Too few hosts hold a fence (open)](reboot-beside-earlier-death-is-not-fenced.md)
- [A reboot beside a fenced voter waits for a dead learner (open)](reboot-waits-for-dead-learner.md)
- [A reboot beside a fenced voter waits for a deleted learner](reboot-waits-for-deleted-learner.md)
- [Two rebooted stores blocked each other's repair](rebooted-stores-block-each-others-repair.md)
- [A restart beside waiting history stopped transfers](restart-beside-waiting-history.md)
- [The original of a moved store voted with its old state](resumed-original-of-moved-store.md)
- [A node that stopped before its first report could not give up its store](retirement-before-first-report.md)
- [A returning voter of a history range reported a false conflict](returning-history-voter-conflict.md)
- [The reboot runbook recommended `trust-disks` for an old copy](runbook-trusts-old-copy.md)
- [A second start after a reboot loses the fence](second-start-after-reboot-loses-fence.md)
- [`trust-disks` confirmed a copy that the previous release had detected](trust-disks-confirms-copy-from-before-upgrade.md)
- [A resumed server competed with its replacement](two-processes-at-one-address.md)
- [An untrusted store kept a dead voter in the oracle](untrusted-store-keeps-dead-oracle-voter.md)
- [One voter that ran but could not join stopped all transfers](voter-that-cannot-join-stops-transfers.md)

## Statements, proofs and the change feed

- [A reference of NUL and `=` ran as a formula in a spreadsheet](csv-formula-after-nul.md)
- [An earlier export gave the salts of all later proofs](export-reveals-later-salts.md)
- [`feed --follow=false` and `statement` failed for large records at 1 Mbit/s](feed-and-statement-of-large-records-on-slow-link.md)
- [A failed read of the feed's end stopped the gateway](feed-from-end-panic.md)
- [The feed made no progress on a slow link](feed-page-outlasts-timeout.md)
- [The feed's reads ahead expired on a slow link](feed-read-ahead-on-slow-link.md)
- [A page of the log used a stale checkpoint](feed-stale-head.md)
- [`kalden feed` exited if it started during an outage](feed-start-during-outage.md)
- [The connection limit closed an active feed stream](feed-stream-connection-use.md)
- [A search of holds never ended on a busy account](hold-search-never-ends.md)
- [A large `timeout_scale` failed default searches](large-timeout-scale-fails-searches.md)
- [The 1,025th class disabled the trial balance for good](many-classes-disable-trial-balance.md)
- [The indexer stopped behind many ranges, or a waiting archive](many-index-ranges-stop-indexer.md)
- [A past trial balance silently omitted imported history](past-trial-balance-omits-imports.md)
- [A past trial balance timed out on large records](past-trial-balance-rereads-large-records.md)
- [A statement proof omitted the external ID](proof-omits-external-id.md)
- [A proof without an end lacked history that was imported after its root](proof-omits-history-imported-after-cutoff.md)
- [A revoked credential received later records](revoked-feed-stream.md)
- [Hashes of a lost state secret were used again](rows-of-a-lost-state-secret.md)
- [Searches failed while the first archive range had no leader](searches-fail-while-archive-waits.md)
- [A statement from the signed log dated an imported payment at its import](signed-statement-hides-original-time.md)
- [A search with `allow_stale` failed at the start of a rebuild](stale-search-fails-during-rebuild.md)
- [The state root just after an upgrade kept the old secret](state-root-after-upgrade-keeps-old-secret.md)
- [A state root included a transfer that a recovery had lost](state-root-includes-lost-transfer.md)
- [A reference became a formula after a line break](statement-formula.md)
- [A statement after a snapshot's cutoff needed the history](statement-needs-history-for-its-opening-balance.md)
- [Large statement pages ended read streams and exhausted a gateway's memory](statement-page-memory.md)
- [Statement pages and archive reads failed at the bank's peak](statement-pages-failed-at-the-peak.md)
- [A postdated import was booked outside its statement](statement-postdated-entry.md)
- [A proof had other entries than its statement](statement-proof-period.md)
- [A statement page outlasted its deadline](statement-window-deadline.md)
- [One identity's statement pages failed those of all others](statement-window-identities.md)
- [Unread feed streams exhausted a gateway's memory](unread-feed-streams.md)
- [Waiting feed consumers refused transfers](waiting-feed-memory.md)
- [Abandoned and excess searches failed the transfers of other identities](waiting-searches-fail-transfers.md)
- [Decimal places of withdrawn currencies](withdrawn-currencies.md)

## Storage

- [A snapshot's backlog could fill the disk](backlog-ignores-free-space.md)
- [A directory's lock outlived its release](directory-lock-outlives-close.md)
- [An excision drops intact rows](excision-drops-intact-rows.md)
- [A damaged MANIFEST is found only at the next start](manifest-is-never-scrubbed.md)
- [Read errors discard intact replicas and stores](read-errors-discard-intact-replicas.md)
- [A resized sstable is accepted](resized-sstable-is-accepted.md)
- [A leader passed a lost request row on, and the key paid twice](run-row-counts.md)
- [Small damage retires a store or stops its node](small-damage-retires-store.md)
- [A disk that a staged snapshot has filled never frees itself](staged-files-fill-disk.md)
- [A torn spare segment retires an intact store](torn-spare-segment.md)
- [An sstable that shrank while open stopped the node](truncated-open-sstable.md)

## Testing

- [A run at 550,000 transfers/s failed the zero sum](benchmark-sum-with-shared-merchant.md)
- [The history checker lacked import chains and the feed](checker-lacks-imports-and-feed.md)
- [The history checker did not check searches or external IDs](checker-omitted-searches.md)
- [Four tests that failed now and then on 0ed8e51](intermittent-test-failures-of-0ed8e51.md)
- [`TestLostRangesRecover` assumed that its backup was current](lost-ranges-test-had-a-stale-backup.md)
- [The orphan-lock benchmark read wrong balances](orphan-benchmark-dropped-queue-positions.md)
- [The test of short pauses counted a move for load balance](pause-test-counts-balancing.md)
- [A restored test cluster lost its ports to another test](port-collision.md)
- [The scale test's bound on syncs had been loosened](scale-test-bounds.md)
- [Nine reproductions that gave no pass](scripts-without-a-verdict.md)
- [The simulation ended every wait of a rebooted store](simulation-ended-every-reboot-wait.md)
- [The simulation omitted the search indexer](simulation-omitted-the-indexer.md)
- [The checker's tests found no history to forge](test-of-checker-found-no-history.md)
- [Four forgeries of the checker's test depended on the recorded history](test-of-forged-histories-depended-on-its-seed.md)
- [The alert test of orphan locks failed now and then](test-of-orphan-locks-met-unsealed-certificates.md)
- [The test of sites forbade a leader that Raft requires](test-of-sites-forbade-a-necessary-leader.md)
- [The test of an unused tail killed its survivor too early](test-of-unused-tail-preceded-its-closing.md)

## Timestamps and clocks

- [A genuine record of the first release could never verify](clock-jump-invalidates-record.md)
- [`clock step` used wall clocks from before their correction](clock-step-stale-samples.md)
- [A delayed call started a restored ledger 24 s ahead](delayed-clock-sample.md)
- [A former host of the oracle reused its unslewed clock](former-oracle-host-clock.md)
- [One server with two host names counted as two clocks](one-server-counted-as-two-clocks.md)
- [Voters that restarted with one wrong time misdated records](wrong-clocks-after-outage.md)

## Versions and upgrades

- [Two releases disagreed on the checksum of a range in the span of the index](checksum-of-unwritten-index-range.md)
- [Equal replicas differed while the cluster version rose](checksums-differ-at-the-version-change.md)
- [`init remove` of a gateway failed before and during an upgrade](gateway-removal-fails-during-upgrade.md)
- [A server that dies during the upgrade needs an upgrade of its peers, and an acceptance (open)](node-dies-during-upgrade.md)
- [A replaced node could not run the previous release](server-generation-blocked-rollback.md)
- [A server that was replaced during the upgrade took its name back](server-replaced-during-upgrade.md)
- [`range split --evidence-tail` failed between the upgrade of the nodes and that of the gateways](tail-split-fails-during-upgrade.md)
- [An upgrade from format 1 hangs after the oracle has moved](upgrade-hangs-after-oracle-moved.md)
