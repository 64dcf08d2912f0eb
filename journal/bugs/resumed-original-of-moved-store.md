# The original of a moved store voted with its old state

**Found by** the independent scale test, a model.

**Symptom.** A server froze, and its directory was moved to a new one under the same address. When the frozen process resumed beside a lagging
replica, a balance read 2 instead of 102, and an acknowledged key paid again. Beside current replicas it panicked in the Raft library.

**Cause.** Only the store itself compared sync counters, and only in each witness's first answer, which the frozen process had long received.
Peers accepted any counter and any order of incarnations.

**Fix.** A start adds 2³² to the sync counter. A peer or gateway that has witnessed a counter more than half of that above a frame's drops the
frame, whatever the sender believes. A store also checks every later answer against its current counter, and retires.

**Rejected.**

- Refusing every counter below the witnessed one. Reports take another path than Raft frames and can overtake them, and an original that is cut off
  rather than frozen can write more batches than its copy.
- An incarnation number in the header and in the witnesses' table. It says the same as the increment, but changes the wire and log formats.

**Tests.** `TestPeerRefusesOriginalOfCopiedStore`, `TestGatewayRefusesOriginalOfCopiedStore`, `TestOriginalWithMoreLogWritesThanItsMovedCopyIsRetired`.

**Cost.** One map lookup per frame, and about 3 more bytes per counter in a log batch. No format changes.
