# A range recovery fences attempts with one timestamp and a fencing token

**Problem.** A recovery rolls back an attempt whose commit only the lost replicas had. A delayed commit of one of its secondary locks then
[applied a part of the transfer](../bugs/recovery-applied-delayed-commit-in-part.md). The release removed those locks itself and looked for a commit before and after, which left two gaps:
a commit between the two looks, and a delayed prewrite that created the lock again. Both had an expected failure.

**Decision.** Every account, request and open evidence range stores one timestamp, its **fence**. The replay raises it to its bound before it reads any attempt. For an attempt that started by the fence:

- A request range takes no new primary lock and no cancellation.
- An account or evidence range stores no commit and no copy of a refusal, unless the write has a token that is at least the fence.

A resolver takes the token from its own range before it reads the primary, so only an answer of the recovered range passes. The supply and the replay use a timestamp of their step.
Rollbacks need no token. The resolvers remove the locks after the release, as they do any others.

| Option | Result |
|---|---|
| A fence with the lost request spans that rejects prewrites forever, and commits until the release | A prototype passed both scenarios. But the release must list and remove every lock before it lifts the fence, a delayed copy of either write can undo the other, and a second recovery must merge lists of spans. It also needs a check in each kind of prewrite. |
| The same, and never lift it | A replay that another command has overtaken fences live attempts, whose locks could then never commit. |
| One timestamp and a token | Chosen. The fence only rises, so repetition and order do not matter. Splits and snapshots copy it with the range's state, and the next recovery covers a range that has lost it. |

**Found while designing it.** A delayed copy of the *primary's* prewrite and commit could commit an attempt that no source knew, and that had lost its evidence lock. The fence of the request ranges closes that.
A leader's reads use commits that are only queued, so it stops using those of old attempts once it has queued a fence.

**Cost.** One write per hot range and replay. An attempt on an intact range that is still running one second after the replay's bound retries, or leaves its secondaries to a resolver, which takes up to 2 s.
The transfer path has one more comparison per commit and primary prewrite. The four files of the recovery's own rollback, 396 lines, became 208.

**Upgrades.** The fence needs cluster version 6. Below it, a replay that must roll an attempt back stops, and asks for the end of the upgrade. Excluded stores therefore no longer hold the cluster version down.
A refusal of every such recovery would be simpler, but an idle cluster needs no fence. The replay still refuses a commit of an attempt that a release of d6ad2008 has begun to roll back.

**Tests.** `range_recovery_partial_transfer_test.go` in the simulation, and `attempt_fence_test.go` in `internal/kv/mvcc`.
