# An image of a machine is trusted

- **Found by:** a known limit of the design. The independent archive test, a model, found the two cases of format 1.
- **How it showed:** nodes A and C acknowledged a transfer while B lagged. A returned on an image of its disks while C was silent, formed a majority with B, and the transfer was gone. A file copy from before the upgrade from format 1 did the same, and so did a damaged last batch of that format.
- **Cause:** a store was trusted unless something suggested a copy, so that a power loss beside a dead node would recover unaided. A directory of format 1 was always trusted, so that an upgrade would.
- **Fix:** after each log write, and before its acknowledgements, the store writes its sync counter to a file in `/dev/shm`. It is trusted only if that file has the last counter of its log. The file also records the trust, or a crash during the first start would launder an image. Format 1 has no exemption.
- **Test:** `TestMachineImageFormsNoMajorityWithLaggingVoter`, `TestRebootedClusterRecoversAndIsTrustedAgain`, `TestUnownedStoreIsAcceptedOnlyByAnUpgrade`. The simulation's power losses erase the file.
- **Cost:** **after a reboot, or the first start of this release, a node's ranges wait for all their voters.** Beside a dead node or a lost disk that was not [fenced](#fences), they need `kalden node accept-data-loss`. Restarts of the process are unaffected. Each log batch costs one more write of 512 bytes to memory.

## Rejected options and wrong guesses

- **Keep both promises.** Take an image of A at time t. In one run A and C then commit without B, C stops, and A returns on the image. In another, A loses power at t and C dies. A and B see the same in both. Durability forbids serving in the first, and unaided recovery demands it in the second. With three voters and commits by two, one must go, and durability is the requirement.
- **Pass the review's script `restart-beside-dead-node`,** which was to stand for a power loss. It is the first of those two runs: with B paused, A and C give a client a final outcome,
  A's files are set back to before it, and C never returns. The volatile anchor shows that, and the ranges wait. Without the step that sets the files back, the script passes.
- **Make an interrupted upgrade resume beside a dead node.** The durability test found that it waited. The same proof applies to a directory of format 1, so now every such upgrade waits.
- **Retire a store that is behind the file in memory.** Restoring all nodes of a test cluster on one machine would then retire them all. Distrust is enough.
- **More witnesses, or a longer timeout,** only make the first run rarer.
- A snapshot that includes the memory equals a pause, and cannot be detected.

## Attempts to recover unaided in more cases

A has rebooted, B has survived, and C is silent. A and B may serve only if A and C cannot have committed anything that both A's disk and B lack.
None of these proofs holds. The one that does is under [Fences](#fences).

| Evidence | Counterexample |
|---|---|
| B ran throughout, led, and committed with A after C had gone silent | C is only cut off from B. Then A is cut off from B too, elects C, commits, and returns on an image. B sees the same as in a power loss of A. |
| A shut down cleanly, and said so | A's process starts again before the reboot, is trusted, and commits with C. Making every start wait for B would stop process restarts beside a dead node too. It holds if the witnesses are told in place of B, because every start waits for them already. |
| No gateway has seen a later commit | Nodes commit without any gateway: they roll back a primary lock, or archive a period, and then change other ranges because of it. A silent C can also still commit with A's forgotten acknowledgement, and answer afterwards. And the list of gateways is in placement, which may be waiting itself. |
| At the first start after an upgrade, the anchor was written after the machine booted | A volume with data and anchor is rolled back without a reboot, as in `TestMachineImageFormsNoMajorityWithLaggingVoter`. Or a machine without a hardware clock boots at the image's time. The previous release leaves nothing in memory that could tell. |
| C's disk is known to be erased, so an image of A would be a second lost replica | A range that has lost two replicas must give no answer. It would give wrong ones. |

Removing a dead voter before its replacement has a copy is safe too. But A and C could then not serve if B stops and C returns, which the guarantees promise,
and a node that returns during its rebuild would delete all its replicas.

## Fences

The first design was: A ignores C until a quorum of witnesses has durably seen a later sync counter of A, so that no image from before can rejoin.
Checking its proof before building it gave four counterexamples. Each has a test that fails without its remedy.

| Counterexample | Remedy | Test |
|---|---|---|
| Only the link A-C is cut. B leads, commits with A and C before its own sync, and loses power. A returns on an image. A never talked to C, yet only C has the entry. | If A and the voters that it has fenced form a quorum, its acknowledgements count only for entries that the leader has synced. | `TestLeaderCommitsNoUnsyncedEntryWithFencedVoters` |
| B stores the promotion of a learner E and misses its commit. E leads A and C. A's image then asks only the voter B. | A round without C needs every other member, and a running replica on each that has a log. | `TestImageWaitsForLearnerThatMayHaveLed` |
| A witness that took the release returns on an image of its own, and is trusted again later. | Witnesses hold the fence, not its end, and only in memory. A delayed request cannot restore it, because it must echo a challenge. | `TestImageWithEndedFenceWaits` |
| The oracle's hosts change, and a quorum of the new ones takes the release. | A host confirms a fence only if it has been one of as many voters in every generation of their descriptor since, and its log has no later change. | The same |

Holding the fence at the witnesses also made the design smaller. It needs no log record and no witness write, and a restart ends all fences through the quorum that it already waits for.

**Claim.** Let a disk of A have the counter n at which run I fenced C. Let the hosts of generation g other than A that hold this fence when A's next run asks intersect every quorum of g,
and let each have been a voter from g to one latest generation h, among as many voters. Then A has accepted no message of C after n, and has sent it none.

1. Run I talks to C again only after a quorum has dropped the fence. A later fence of C has a higher counter than any disk from before that.
2. A later run talks to C only after a quorum has answered it, which drops the fence too. `store/fence-owner` keeps that quorum from being one of an earlier generation.
3. A quorum of any generation from g to h contains a holder. A later one needs a change of h, which a quorum of h has stored, and so a holder.

**Why the other members suffice.** C counts no vote or acknowledgement that A has forgotten. Another leader that counts one has synced its term, and the entry is synced by it or by another unfenced voter of the quorum. If A led, a voter that it counted has both.
So every entry and term that depends on A's forgotten state is on a member that A has not fenced. If that member is not in the newest descriptor that the round finds, it was added by two later changes.
The second carries the commit index of the first, and was stored by a quorum of that descriptor. The unfenced members form a quorum too, so that entry is on one of them, on A's disk, or on the leader that counted A. So the round would have found a newer descriptor.

The proof assumes what the wait for all voters assumes: no second disk of the range is old, and the process on the original disk has ended.
If a frozen original resumes after its image has run, that is a restored memory, and only the sync counters reveal it. So files that look copied get no proof.

A clean stop fences all peers, so the same proof covers a node that dies during a planned reboot. The stop stays a crash in every other respect.

- **Test:** also `TestFenceOfCleanStopCoversNodeThatDiesDuringTheReboot`, `TestImageFromCleanStopWaitsAfterAnotherRun`, `TestRebootBesideNodeThatDiedEarlierNeedsNoOperator`, `TestImageOfFencingStoreLosesNothing` (random partitions, restarts and changes, with the counters erased), and the script `reboot-beside-earlier-dead-node`.
- **Cost:** a returning node is accepted one round trip later. A ignores it while neither A nor a gateway reaches a majority of the oracle's hosts, when no call succeeds anyway.
  With three voters of which one is fenced, a slow leader's disk is not bypassed, which matters only if just the link A-C is cut. A store with a silent peer sends each host two messages a second.
  A clean stop takes a few syncs and round trips longer, or 0.5 s without the hosts.
- **Three faults of the first version,** found by the independent review of the fences, a model:
  - A that could not reach a majority of the hosts ignored the returned C, although a gateway reached both and the oracle. That outage was new. A late release now also goes through the gateways.
    A detour through C or another node would not do, because only a gateway is sure to reach the hosts. Test: `TestGatewayRelaysTheReleaseOfAFence`.
  - A fence was valid for one generation. A hot host is replaced after 5 s, so its own reboot voided its fences. Test: `TestFenceOutlastsReplacementOfWitnessesDuringTheReboot`.
  - Any fenced member made the acknowledgements conditional. Beside one dead host of five, transfers then waited for each sync of the oracle's slow leader. Test: `TestFiveVotersBypassSlowLeaderBesideFencedVoter`.
- **Three nodes gain nothing.** There A and C are a quorum of the hosts, so no fence is set. With B as the only witness, A and C could not serve after B's death: one promise would be traded for another.
- **An upgrade gains nothing.** The previous release keeps no fence, so its disk may be followed by any exchange.

## The simulation's power losses

They used to skip the reboot while a lost store was not replaced. Now each one reboots, so a store also waits beside a lost voter, or proves its fence, under random faults.
After 1.5 s, or when the faults end, the simulation gives a store that still waits its volatile anchor back: it knows that the disk is current, and an operator's recovery would end the history's checks.
With only disk, power, kill, split and handover faults, 914 of 1,210 reboots in 150 seeds were beside a lost store, and 248 needed that. A fence that fails to end such a wait therefore fails no seed; only its own tests show that.
The operator's case has `TestRebootBesideLostDiskWaitsAndLosesNothing`, and the expected failure `TestKnownBugRebootBesideLostDiskNeedsNoOperator`.
