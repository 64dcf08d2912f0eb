# Bugs found

Each entry says how the bug was found, its root cause and the fix. Seeds refer to the simulation as it
was then; later changes give a seed another execution.

## Replicas diverged after one node led the same term twice

- **Found:** simulation seed 809, 1 failure in 1,500 seeds. The final replica checksums
  differed. The log showed `elected leader range_id=3 term=4` twice on one node.
- **Root cause:** with asynchronous storage writes, the raft library sends vote requests before the
  candidate's new term is durable, and two other votes win the election without its own. A node with a
  slow disk won term 4, replicated entries to one follower and lost power. It restarted in term 3, won
  term 4 again with the vote of the other follower, and wrote different entries at the same index and
  term. The first follower took its old entries for the new ones. Balances could have been wrong.
- **Fix:** a candidate holds vote responses until its own log batch is synced. Holding the requests
  instead would put two syncs in series in every election.
  `TestCandidateLeadsOnlyAfterItsTermIsDurable`.

## A range stayed unavailable after the loss of one disk

- **Found:** simulation seed 13, in the first 40 seeds: the read-out timed out, and one replica
  existed without a leader.
- **Root cause:** a lagging node that gets a snapshot from after a split has no replica of the right
  side until that range's leader sends one. A store without the replica does not vote. When the
  leader's disk was erased first, the only holder needed that vote to become the leader that would
  have sent the snapshot.
- **Fix:** after four failed campaigns, a replica without a leader sends the snapshot itself. A
  snapshot holds committed state, so any replica may send it.
  `TestVoterThatSkippedSplitIsCreatedWithoutLeader`.

## Abandoned locks blocked reads for as long as their range kept splitting

- **Found:** simulation seed 595 (1448 and 1644 looked the same): check `progress`, with reads and refusals of the
  contended accounts timing out 5 s after all faults had ended. The first guess, a livelock between
  contending debits, was wrong: a trace showed almost no retries.
- **Root cause:** a delayed copy of a prewrite leaves a lock whose gateway is alive, so only the 2 s
  age limit removes it. A split reopened the state machine, which reset all ages, and these small
  ranges split more often than that.
- **Fix:** locks keep their creation time across a split. `TestLockAgeSurvivesSplit`.

## What the simulation missed at first

Uniformly random faults did not catch six deliberate bugs within a few minutes of seeds, or only by
luck. Each needs a narrow window, so faults now aim at it.

| Bug | Why it survived | Change | First failing seed |
|---|---|---|---|
| An old disk votes | Killing a node causes elections, after which an old disk looks like any lagging follower. | Make a second replica lag first, and leave the two alone together. | 8 |
| No quorum check in the oracle, or for reads | A cut-off leader steps down after the same 300 ms that its followers wait. | Close connections at the followers' end only. | 15, 26 |
| No rollback mark | The primary's prewrite must arrive after the resolver (300 ms) but before the attempt's timeout (750 ms). | Hold one gateway's frames for that long, starting with one link. | 10 |
| No epoch check at apply | The state machine rejects keys outside its span, so the calls only failed, which faults excuse. | Split during bursts, also while every call must succeed. | 2 |
| The sealer does not close the tail | A gateway must pause for 2 s while its start timestamp is in transit. | Pause half a round trip after a burst. | 104 |

## A returning node stalled the whole cluster for a second or more

- **Found:** the stall benchmark. Killing a leader cost 50 ms, but restarting it 3 s later stopped
  all acknowledgements for up to 1.3 s. On separate machines every healed partition did the same. The
  first guess, that the catch-up saturated the disk which the local nodes share, was wrong: it also
  happened on tmpfs.
- **Root cause:** the raft library repeats its probe of a follower, with up to 1 MiB of entries, on
  every heartbeat response. Each batch of reads causes one, so leaders encoded the backlog hundreds of
  times per second.
- **Fix:** a probe of more than 4 KiB is sent without its entries.
  `TestReturningFollowerIsSentItsBacklogOnce` counted 21 copies before.
- **Second cause:** 250 to 450 ms remained. A watchdog on the event loop showed single batches of 110
  to 391 ms, in which a leader encoded 8 MiB of backlog per range. A follower that catches up now has
  at most 32 appends of 64 KiB in flight per range. 16 of 32 KiB caught up too slowly on a slow disk.

## A follower that was far behind counted as healthy

- **Found:** the stall benchmark. The first kill of a series cost 33 ms, later ones up to 1.6 s.
- **Root cause:** a member was healthy as soon as its process was up. The benchmark then killed the
  next node, and its ranges waited for the first to catch up. The dry run of `node drain`, and with
  it a rolling restart, relied on the same status.
- **Fix:** a member that lacks over 256 applied entries is unhealthy until it is within 16.
  `TestFollowerIsUnhealthyUntilItHasCaughtUp`.

## A slow disk kept its leaders

- **Found:** `kalden chaos --cluster` on separate machines, with the disks of one rack capped at 20
  operations per second. Goodput fell from 10,000/s to 2,300/s for as long as the cap lasted.
- **Root cause:** a sync took about 450 ms, below the 700 ms after which a store goes silent. The
  followers committed without the leader, but the library lets it apply only what it has stored.
- **Fix:** a leader transfers the leadership when the others keep committing entries that it has not
  stored. The first rule, one write of 300 ms, left goodput at 3,000 to 11,000/s of 25,000/s for 7 s; a
  series of writes above about 150 ms now counts too. If all disks are slow, no leader moves.
  A fully stalled disk now costs
  294 ms instead of 993 ms in the simulated test. `TestLeaderYieldsOnlyIfItsDiskIsSlowerThanOthers`.

## An audit waited 30 s for one replica's checksum

- **Found:** by the restore test's audit, in 3 of 12 runs on a loaded machine.
- **Root cause:** a follower sent its digest once. A lost or early message left the leader waiting for its
  timeout. `TestChecksumSurvivesLostReport` reproduces the wait; which loss occurred in those runs is not known.
- **Fix:** the leader asks for missing digests on every tick.

## A net amount beyond 64 bits was invalid instead of refused

- **Found:** an acceptance test with curl: two postings of 2^63 - 1 to one account got 400 `INVALID`.
- **Root cause:** netting treated the overflow as bad input, so it consumed no request key, unlike every
  other overflow of a balance.
- **Fix:** the change carries `txn.OverflowGuard`, and is refused and stored like the others. `TestAPI`.

## Status reported no live node and three unavailable ranges

- **Found:** the same test, with two of three nodes killed. One node was live, and all 22 ranges were unavailable.
- **Root cause:** without placement, the counts came only from the three probed leaders, and there was none.
- **Fix:** they also use the router's heartbeats and cached ranges. `testStatusWithoutMajority`.

## A follower with queued entries panicked when it campaigned

- **Found:** two of six ten-minute runs of `kalden chaos` at 25,000/s on saturated machines: `error
  scanning unapplied entries: requested index is unavailable due to compaction`. The simulation's
  loads were too light to queue entries across a flush.
- **Root cause:** a round stops at a split or at the first entry of a term, and the raft library
  learns of applied entries only once none are queued. A flush in between let the log be compacted
  beyond the library's applied index, from which it scans before a campaign. No data was affected.
- **Fix:** compaction stops at the library's applied index. `TestFollowerCampaignsWhileEntriesAreQueued`.

## Racks `a` and `A` counted as two failure domains

- **Found:** running `kalden init` with node lists as people type them.
- **Root cause:** rack names are compared exactly, so one rack could hold two replicas of a range.
- **Fix:** `init` and `init add` refuse names that differ only in case. `TestCreateRefusesBadInputAndWritesNothing`.

## A restarted local node found its port taken

- **Found:** a ten-minute run of `kalden chaos`: `bind: address already in use`.
- **Root cause:** local clusters drew ports up to 32767, and that machine's ephemeral range starts at
  16384. An outgoing connection can take the port of a node while it is down.
- **Fix:** ports come from 10000 to 16383.

## Every gateway scanned the sealer's backlog

- **Found:** with 600 nodes and 12 gateways, the tail's leader sent 116 MiB/s for 33,000 records/s.
- **Root cause:** a round of a backlog took longer than the takeover delay. Each standby then read a
  whole round too, lost the race, and began again; their reads delayed the tail's writes.
- **Fix:** a round requests no page after 375 ms, and a standby takes over with its first page.
  `TestStandbyTakesOverWithItsFirstPage`.

## A truncated log segment lost a committed entry

- **Found:** simulation seed 718 at `84727ec`, the only failure of seeds 0 to 9,999, as a message storm.
  Two replicas had committed different entries at one index, so the follower rejected every append.
- **Wrong guess:** a livelock of probes without entries. A trace showed the rejections at the follower's own commit index.
- **Root cause:** `corrupt_disk` cut ten synced batches off the last segment, which recovery took for a torn
  write. The only peer that had seen their sync counter was partitioned, so the store voted with a lagging replica.
- **Fix:** the file durably extends a page beyond a batch before the batch is written, so a file that ends
  earlier is corrupt. That costs one more sync per segment or growth step. Seed 718 injects the same damage and
  now retires the store. `TestTruncationLosesNoBatchUnnoticed`.
- **Not fixed:** a flipped bit in the last batch still looks like a torn write, and is noticed only by a peer.
  Waiting for all peers after a torn write would keep a cluster down after a power loss that one node does not survive.

## A snapshot replaced newer rows, and an intact store retired

- **Found:** seed 2832 with `-faults corrupt_disk,slow_disk,isolation` at `3b4b668`: `log starts after index 138, but rows end at index 119`.
- **Root cause:** the snapshot's index was compared with the applied index while a round was still
  running. That round passed the snapshot, and the flush before the installation compacted the log.
- **Fix:** the installation waits for the round before it compares. `TestSnapshotDoesNotReplaceRowsOfRunningRound`
  requires that the applied index never goes back. Its first version got the same error, which also needs an unsynced log
  batch, by exact timing; it passed without the fix as soon as snapshots were pipelined.

## A range never elected a leader after a move

- **Found:** seed 19128 at `3b4b668`, the only failure of seeds 0 to 19,999. No answer was wrong.
- **Root cause:** the leader's disk was erased after it had committed the end of a joint configuration.
  Only the demoted replica had applied that. As a learner it could not campaign, and with the longest
  log it refused the votes that the other two still needed under their older configurations.
- **Fix:** a learner that finds no leader offers its snapshot to the voters. `TestDemotedReplicaUnblocksElection`
  times out without the fix.

## A deposed leader kept a dead successor

- **Found:** seed 20270 at `fc1ef11`, the only failure of seeds 20,000 to 27,999. No answer was wrong.
- **Root cause:** a paused leader got its successor's append and then its disconnect in one batch. The role that the
  replica caches changes only at the next `Ready`, so it handled the disconnect as a follower's. It never forgot the
  dead leader, and refused every pre-vote.
- **Fix:** the handler asks the library for the role. `TestDeposedLeaderForgetsSuccessorThatFailsInTheSameBatch`.
  Since messages wait in the shards, the disconnect discards that append first, and the test fails without that step instead.

## The last seed could not rejoin with an empty disk

- **Found:** seed 930981 with `-faults drain,decommission,backup,new_node,power_loss,partition,empty_disk,old_disk,split,replica_move`,
  in the first 3,600 seeds with decommissioning. No answer was wrong.
- **Root cause:** two of the three seeds were decommissioned, and the third lost its disk. It knew no live node, so it never
  registered, and its ranges stayed at two replicas. Nothing kept an operator from decommissioning the last seed either,
  after which no gateway could have started.
- **Fix:** a node also asks the senders of witness reports for routes; the oracle's hosts send them to every seed.
  Decommissioning is refused unless a seed remains. `TestLastSeedRejoinsWithEmptyDisk`.

## A declined snapshot acknowledged entries that were not durable

- **Found:** seeds 1930021 and 1930895 of 1,500 at `2408381`, with `slow_disk` and `power_loss` among 14 faults: `tocommit(9) is out of range`.
- **Root cause:** since `68a487c` a follower applies committed entries before its own log is synced. It declined a snapshot whose
  index it had applied, and the leader takes that reply for an acknowledgement. After a power loss the follower lacked the
  entry, and panicked at the next heartbeat. The entry itself was durable on a majority.
- **Fix:** the reply waits for the log batch. `TestSnapshotIsDeclinedOnlyOnceItsIndexIsDurable`.

## `kalden chaos` panicked in the event loop's timers

- **Found:** a run built with `-race`, which reported the race within seconds and panicked after 26 s. Nodes and gateways were not affected.
- **Root cause:** `7fbdbad` replaced the runtime's timers by a heap that only the loop may use. The load generators had always
  called `After` from their own goroutines, against the contract of `Loop`.
- **Fix:** they use a runtime timer that posts to the loop. `TestEveryTimerOfConcurrentCallersFires`.

## Two regression tests passed without their fixes

- **Found:** by removing 14 safeguards of `internal/replication/multiraft`, one at a time with `go test -overlay`, and running the test of each.
- **Root cause:** `TestReturningFollowerIsSentItsBacklogOnce` caused probes with reads, which send no Raft heartbeats since
  gateways confirm them. `TestFollowerCampaignsWhileEntriesAreQueued` depended on the timing and on the size of its entries.
- **Fix:** the first also sends admin requests. The second suspends the follower, and leaves it without a leader while a flush
  is ahead of the library. Both fail again without their fixes.
- **Also untested:** the leader's checks of a claim's term and generation, a voter's check that the leader's store is up, the
  cache's check for an evicted newer slot, and the floor of the evidence filter after a restart. Each could be removed without a failure in
  its package. `TestOnlyATrueClaimIsSupported`, `TestSnapshotDoesNotRestoreAnEvictedAccount`, `TestCommittedEvidenceIsNeverOverwritten`.

## Late commits on a hot account took quadratic time

- **Found:** by `peak` at 1,000,000/s on 24 machines. One node did not answer for 20 s after the load had ended.
- **Root cause:** each commit was inserted into a sorted slice of the account's unnumbered entries ([scale.md](scale.md#the-merchant-stopped-24-nodes)).
- **Fix:** later entries wait in a B-tree. `TestLateCommitShiftsBoundedEntryCount`, `TestCommitsFarOutOfOrder`.

## Long batches of seeds ran out of memory

- **Found:** four batches of 2,500 seeds at `e2b65ec`, on machines with 32 GB. The kernel killed one after 5 minutes; the
  others had filled their memory and were stopped. No seed had failed, and the same seeds pass in batches of 250.
- **Root cause:** finished runs stayed reachable from a `sync.Pool`: the live heap grew by about 10 MB per seed, and fell to 1 MB
  after two collections with no seed running. `GOGC` is 600 in these tests. A search from every pooled object found one path, from Pebble's
  `iterAlloc` through a stale level of its merging heap to the logger, the engine and the simulated disk.
  A node has one open engine, so this needs a process that opens thousands.
- **Wrong guess:** the pooled blocks of locks and accounts in `internal/kv/mvcc`. The heap grew as fast without those pools.
- **Fix:** `TestSeeds` empties the pools every 100 seeds. 2,000 seeds, 16 at a time, then peak at 15 GB. No test asserts that bound.

## A direct write dropped frames on a full socket

- **Found:** `TestSendDoesNotBlockOnFullSocketAndKeepsTheOrder` failed 12 of 40 runs on two cores, and passed on 16.
- **Root cause:** until the connection's writer ran, the loop kept writing directly. Once 256 KiB were unsent, each further
  frame was discarded. The protocols tolerate loss, so it cost time but no answer.
- **Fix:** frames are queued while the socket has unsent output.

## A refused backup writer reported a timeout

- **Found:** `TestWritersExcludeEachOtherWithS3` failed once in CI. Only one writer held the lock, but another ended after 30 s with a
  timeout instead of `ErrLocked`.
- **Root cause:** SeaweedFS serializes the writes of one object. Its log shows the waiting writes retrying together at growing intervals,
  about one finishing each time, so the last of eight took over 30 s. The holder's own writes of the lock could join that queue.
- **Fix:** after any failed write of the lock, the writer reads who holds it. The holder checks conditional writes on a file of its own,
  and repeats a renewal after 5 s. `TestWriterWhoseLockWriteFailsIsRefusedWithS3`; the failing test is unchanged.
- **Wrong first fix:** a timeout of 5 s for the first write too. A server that has just started needs about 13 s for it.

## Two stalls while replicas moved or caught up

- **Found:** by profiling failovers at high load, and by reading the code of leader transfers. Both cost time but no answer.
- **Root causes:** a transfer's target dropped the request to campaign, and log truncation encoded a follower's whole backlog on the loop.
  [failover-under-load.md](failover-under-load.md) has the details.
- **Tests:** `TestTransferContinuesOnceTargetHasAppliedMembershipChange` and `TestLogTruncationDoesNotRewriteCommittedBacklog`.

## A follower's own delay counted as lag

- **Found:** by `stallbench empty-disk` at `4af2c1a`. Ten rebuilds took 4 to 100 s instead of 5, and in two clusters a follower was
  unhealthy for 30 s before any fault. It cost time and redundancy, but no answer.
- **Root cause:** at 3,300 entries/s, more than 32 arrive during a follower's delay of 10 ms. It then reported lag, and so was neither
  promoted nor handed the leadership. `a1c4157` had limited the round at 16 entries to stores with many replicas.
- **Missed by:** the simulation, whose ranges get far fewer entries, and a review of that commit.
- **Fix:** every follower starts a round at 16 entries. `TestFollowerOfManySmallEntriesStaysCaughtUp`.

## A checksum waited for a tick

- **Found:** `TestChecksumsCoverEveryRangeWithoutWaitingForSilentRack` took 2.0 s of simulated time, against its limit of 1.5 s.
  It had failed since `5676948`, which a bisection found.
- **Root cause:** that commit stopped polling the raft library after every round. The proposal of a checksum had relied on
  that poll, so it left up to 50 ms late. It slowed audits, but cost no answer.
- **Wrong guess:** that leader transfers waited too. They send heartbeats, which cause a poll.
- **Fix:** the proposal schedules a poll. The test is unchanged, and takes 0.6 s.

## An election waited after the snapshot that it needed

- **Found:** seed 62076 at `b21e294` violated `progress`: the evidence tail had no leader 5.7 s after the faults had ended. It cost time but no answer.
- **Root cause:** one voter had lost its disk, and another had missed the split that created the tail. The third campaigned in vain
  until its snapshot had created that voter, and then waited for another 1.7 s of backoff.
- **Fix:** an installed snapshot restarts the sender's campaign. The seed runs identically up to that point, and then has a leader
  after 14 ms. `TestElectionFollowsSnapshotWithoutBackoff`.
- **Not examined:** the snapshot of the left side, which had to come first, took 3.3 s on that seed's reordering network.

## One response could exceed the frame limit

- **Found:** while tracing why `TestAPI/gRPC/response_sizes` failed under the race detector. It would cost time, but no answer.
- **Root cause:** a node answered all reads of a request in one response. A request is limited to 512 KiB, but a read of evidence
  returns a thousand times its size. The transport drops a frame above 64 MiB, and would drop every repetition too.
  Admission control kept that test at 512 reads per request; no run on real processes has reached the limit.
- **Fix:** responses end at 256 KiB. `TestLargeResultsOfOneRequestArriveInBoundedFrames`.
- **Wrong guess:** that this also caused the test's failure. With the race detector, 512 such reads take 0.5 s before and after the fix,
  and a range that answers nothing for 1 s counts as unavailable. That test now scales the timeouts of a binary with the race detector.

## The simulation destroyed a disk beside an untrusted store

- **Found:** in seed 520123 at `7ed2266` no range had a leader after the faults. It was a bug of the simulation, not of the product.
- **Root cause:** a node lost power before its first anchor made it trusted, and another then got an old disk. The ranges rightly
  [waited for an operator](../../docs/operations/disk-recovery.md). The simulation avoids that combination, but had inspected only running stores.
- **Fix:** it remembers whether a stopped store was trusted. `TestNoDiskIsLostBesideStoppedUntrustedStore`.

## An ingestion beside a damaged sstable stored wrong values

- **Found:** in seed 530021 at `63ecfbb` an entry could not be decoded, after damage to another range's rows. No release had the bug.
- **Root cause:** runs make the account the prefix of its keys. Pebble takes keys with one prefix for versions, and moves all their values
  but the first to value blocks. `ingestMerged`, which runs only beside damage, copied the handles of those values as the values.
  The scrubber did not read value blocks either.
- **Fix:** flushes, merges and compactions write no value blocks. `TestRowsOfOneAccountKeepTheirValuesInPlace`.

## The storage tests hung in a garbage collection

- **Found:** once, for 600 s, at `aca72e3`; the only stack that was kept showed `collectGarbage` and `commitFiles`. It was a bug of the test file system, not of the product.
- **Root cause:** `MemFS.Link` of Pebble read-locks the mutex of `CrashClone` twice. The model test clones while a background ingestion links its sstable,
  and a writer between the two read locks blocks both. A loop of both calls hangs within 3 s.
- **Fix:** `crashableFS` serializes them. `TestCrashCloneDoesNotDeadlockWithLink`.

## A stale balance from the index of a busy account's locks

A review found that the index kept the queue numbers of a former term, which `SetLeader` clears in the locks themselves. If the replica led again while over 32 of
those locks remained, a bounded read could pass one that it had to wait for. No recorded history showed it. The index now ends with the term
(`TestIndexedQueueNumbersEndWithTheirTerm`).
