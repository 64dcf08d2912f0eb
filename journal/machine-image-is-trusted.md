# An image of a machine is trusted

- **Found by:** a known limit of the design. The independent archive test, a model, found the two cases of format 1.
- **How it showed:** nodes A and C acknowledged a transfer while B lagged. A returned on an image of its disks while C was silent, formed a majority with B, and the transfer was gone. A file copy from before the upgrade from format 1 did the same, and so did a damaged last batch of that format.
- **Cause:** a store was trusted unless something suggested a copy, so that a power loss beside a dead node would recover unaided. A directory of format 1 was always trusted, so that an upgrade would.
- **Fix:** after each log write, and before its acknowledgements, the store writes its sync counter to a file in `/dev/shm`. It is trusted only if that file has the last counter of its log. The file also records the trust, or a crash during the first start would launder an image. Format 1 has no exemption.
- **Test:** `TestMachineImageFormsNoMajorityWithLaggingVoter`, `TestRebootedClusterRecoversAndIsTrustedAgain`, `TestUnownedStoreIsAcceptedOnlyByAnUpgrade`. The simulation's power losses erase the file, unless a store has been lost.
- **Cost:** **after a reboot, or the first start of this release, a node's ranges wait for all their voters.** Beside a dead node or a lost disk they need `kalden node accept-data-loss`. Restarts of the process are unaffected. Each log batch costs one more write of 512 bytes to memory.

## Rejected options and wrong guesses

- **Keep both promises.** Take an image of A at time t. In one run A and C then commit without B, C stops, and A returns on the image. In another, A loses power at t and C dies. A and B see the same in both. Durability forbids serving in the first, and unaided recovery demands it in the second. With three voters and commits by two, one must go, and durability is the requirement.
- **Make an interrupted upgrade resume beside a dead node.** The durability test found that it waited. The same proof applies to a directory of format 1, so now every such upgrade waits.
- **Retire a store that is behind the file in memory.** Restoring all nodes of a test cluster on one machine would then retire them all. Distrust is enough.
- **More witnesses, or a longer timeout,** only make the first run rarer.
- A snapshot that includes the memory equals a pause, and cannot be detected.

## Attempts to recover unaided in more cases

A has rebooted, B has survived, and C is silent. A and B may serve only if A and C cannot have committed anything that both A's disk and B lack.
None of these proofs holds, or its price is another promise, so no code was changed.

| Evidence | Counterexample |
|---|---|
| B ran throughout, led, and committed with A after C had gone silent | C is only cut off from B. Then A is cut off from B too, elects C, commits, and returns on an image. B sees the same as in a power loss of A. |
| A shut down cleanly, and said so | A's process starts again before the reboot, is trusted, and commits with C. Making every start wait for B would stop process restarts beside a dead node too. |
| No gateway has seen a later commit | Nodes commit without any gateway: they roll back a primary lock, or archive a period, and then change other ranges because of it. A silent C can also still commit with A's forgotten acknowledgement, and answer afterwards. And the list of gateways is in placement, which may be waiting itself. |
| At the first start after an upgrade, the anchor was written after the machine booted | A volume with data and anchor is rolled back without a reboot, as in `TestMachineImageFormsNoMajorityWithLaggingVoter`. Or a machine without a hardware clock boots at the image's time. The previous release leaves nothing in memory that could tell. |
| C's disk is known to be erased, so an image of A would be a second lost replica | A range that has lost two replicas must give no answer. It would give wrong ones. |

Two options are safe. Each lets A and B commit, while both run, the fact that C no longer counts. Neither helps if C dies while A is down, or if both lose power.

- **Remove a dead voter before its replacement has a copy.** A and C could then not serve if B stops and C returns, which the guarantees promise.
  A node that returns during its rebuild would delete all its replicas, and leave its ranges with two copies for up to an hour. That trades durability for availability.
- **A ignores C until B, or a quorum of witnesses other than A, has durably seen a later sync counter of A.** No image from before could then rejoin.
  With three nodes that quorum is B, at the same price as above. In a larger cluster it breaks no promise, but it needs a new log record, acknowledged witness writes before a peer counts
  as up, and quorums that intersect while the oracle's hosts change. It was not built: a mistake in it loses transfers, and it saves an operator's command.

The simulation's power losses used to skip the reboot for the rest of a run once any store had been lost. They now skip it only until that store is replaced, and count both cases.
The skipped case has `TestRebootBesideLostDiskWaitsAndLosesNothing`, and the expected failure `TestKnownBugRebootBesideLostDiskNeedsNoOperator`.
