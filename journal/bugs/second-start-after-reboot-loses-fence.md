# A second start after a reboot loses the fence

- **Found by:** an independent review, a model.
- **How it showed:** a node rebooted beside a dead one, and got SIGTERM 0.1 s after it had joined. After its next start their common ranges waited with `absent_voter`.
- **Cause:** a start consumes the held [fences](machine-image-is-trusted.md#fences). It renewed them only after two searches for silent peers, and the clean stop of an untrusted store set none.
- **Fix:** the fence of a silent peer is renewed when its proof arrives. A clean stop of an untrusted store asks for the proofs, and renews each proven fence.
- **Why it is safe:** a fence needs a trusted store or a proof for that peer, as before; `addFence` now checks that for all callers. The claim does not depend on when a fence is set.
- **Test:** `TestCleanStopJustAfterRebootKeepsTheFence` and `TestFenceIsRenewedWithItsProof`. `TestCleanStopOfImageRenewsNoEndedFence` covers the condition.
- **Cost:** the clean stop of an untrusted store takes 0.5 s if no host confirms its fences.
- **Open:** a crash in the first 0.6 s, or a stop before the join, still loses them (`TestKnownBugRebootAfterALostFenceNeedsNoOperator`). The hosts cannot keep a fence for a second start, because the first may have talked to the peer.
