# The simulation ended every wait of a rebooted store

**Problem.** A reboot beside a lost disk can need an operator, and a seed has none. `restartAsTrusted` therefore gave trusted anchors to
any untrusted store that shared a range with a lost one. The check `progress` could not fail on such a wait, even if fences never worked.

| Option | Result |
|---|---|
| Judge from the injected faults alone: expect a recovery if the voter died over 7 s earlier and nothing disturbed the store | Rejected unbuilt. A seed has a fault every 60 to 500 ms, so the condition would almost never hold. |
| Run `node accept-data-loss`, as an operator would | Rejected unbuilt. It ends a wrong wait just as well, and may give up transfers that the history check needs. |
| Ask the store whether it has a fence | Rejected: that is the state under test. |
| Derive the held fences from the frames on the network, and apply the rules of `docs/operations/disk-recovery.md` | Chosen: `fenceTracker` and `rebootMonitor`. |

The members of a range still come from the replicas' newest descriptors, because the simulation has no other source. A store that never sends
a fence would make every wait look required, so `TestSimulationEndsOnlyDocumentedWaits/valid_fence` requires a recovery without help.
The deliberate bug `fence_is_not_used` shows that `progress` can now fail there.
The monitor errs toward ending a wait in two cases: a host restarts after it has confirmed the fence, or the oracle's descriptor changed just before the power loss.

## What it found

One of the first 90 seeds with `-faults power_loss,empty_disk,corrupt_disk` waited forever beside a fence that both other hosts had acknowledged.

- **Wrong guess.** The waiting ranges had a new learner without a snapshot, so the first change exempted those. A test of that state recovered
  by itself, and the exemption was removed. With it, 150 seeds had passed.
- **Cause.** A duplicate of a frame from before the power loss reached a host 64 ms after the first frame of the new process.
  The host took it for a third incarnation, and dropped the fence.
- **Fix.** A host ignores such a frame of the fence's own incarnation, unless it is a fence request or the new incarnation has fences already.
  If that incarnation still runs, it keeps its fence until a request releases it, and a request still drops the evidence.
- **Test.** `TestSimulationEndsOnlyDocumentedWaits/delayed_frames` fails without the fix.
- **What remains.** A frame of a still earlier incarnation must drop the fence, because that one may run and does not keep it. The documented rules now say so.
