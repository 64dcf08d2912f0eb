# `trust-disks` confirmed a copy that the previous release had detected

**Found by** the independent upgrade test, a model.

**How it showed.** `9867983` found that a node's files were copied, and its ranges waited. After the upgrade, `node trust-disks` confirmed that disk, and 20 of 21 acknowledged transfers were gone.

**Cause.** That release rewrites the anchor with the copy's file ID, and keeps only "untrusted". The later field `MayBeCopy` decoded as false from its zero padding.

**Fix.** Anchors now have `HasCopyState`. An untrusted anchor without it counts as that of a copy. That includes the anchors of `b2df62df`, which have the same bytes, and may have inherited the loss of the evidence.

**Cost.** A node that is upgraded after a reboot and before it has caught up cannot be confirmed. Run `trust-disks` before the upgrade, start the absent node, or use `accept-data-loss`.

**Test.** `TestUntrustedAnchorOfEarlierReleaseMayBeThatOfACopy`.
