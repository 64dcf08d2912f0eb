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
