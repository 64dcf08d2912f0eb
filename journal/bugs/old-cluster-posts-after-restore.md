# The old cluster acknowledged transfers after a restore

**Found by.** A model that listed the limits which the documents stated.

**How it showed.** Its `backup run` saw the file `restored` and only exited. The cluster went on posting transfers that the new ledger lacked.

**Cause.** Nothing told the cluster.

**Fix.** A restore that has passed its fence stores a notice, signed by the root key. A writer sends it before it exits, and the cluster records it in
the attachment. Each gateway reads that before it first signs and then every second, and stops signing. `detach --lost` undoes it. A notice that is
older than the released checkpoint is ignored.

**Test.** `TestOnlyTheRootKeysNoticeOfARestoreStopsTransfers`, `TestOldClusterStopsPostingOnceItsWriterHasSeenTheRestore`.

**Cost.** One read of the journal per gateway and second, and one flag on the path of a transfer. A failed read stops nothing.

**Rejected, and what remains.** An unsigned flag would let the role `backup`, or anyone who can write to the bucket, stop the bank. The marker itself
can exist without a new cluster, so it is not the notice. A cluster that no writer reaches sees the same after a restore as beside a stopped backup,
where it must go on posting; only a lease would close that, and make transfers depend on the backup:
`TestKnownBugOldClusterWithoutAWriterPostsAfterARestore`. A gateway also posts for up to a second after the notice, or while it cannot read the
journal.

**Wrong guess.** Stopping signatures was not enough: a cancellation signs nothing, and was still acknowledged. The model that reviewed the fix found that.

**Later: the restore asks the gateways.** With only `backup run` stopped, a restore beside a healthy cluster exited 0, and one key committed in both. The manifest now has the
gateways' URLs and CA, and a restore is refused while one completes a TLS handshake (`TestRestoreIsRefusedUntilTheLastOldGatewayHasStopped`).

- A TCP connection alone would take a rehearsal or a new node at a reused address for the old cluster.
- `GET /healthz` would tell a load balancer from a gateway, but an overloaded gateway answers 503 too. The flag `--assume-stopped` covers the load balancer.
- Sending the notice instead of refusing would let one mistyped command stop the bank, and would still lose the transfers since the last round.
- Placement's list of gateways would be more complete than the writer's cluster file, but needs the role `admin`, and a round must not depend on that range.

**Wrong guess: the CA identifies the cluster.** After a rotation of the CA that followed the last round, a running gateway counted as another server. Any TLS answer now refuses the restore,
and the manifest has only the URLs. An unrelated TLS server at a reused address costs `--assume-stopped`. A cluster ID in the certificate would miss certificates that a bank issues itself.

What remains is `TestKnownBugUnreachableOldClusterPostsAfterARestore`.
