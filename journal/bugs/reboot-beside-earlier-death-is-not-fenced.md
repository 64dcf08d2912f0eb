# Too few hosts hold a fence (open)

- **Found by:** the independent test of the core, a model.
- **How it showed:** a host of the oracle rebooted 4 s after another had died, and their ranges waited: with four nodes, beside a dead rack, and when a third host restarted.
- **Cause:** the rebooted node and the hosts without its [fence](machine-image-is-trusted.md#fences) are a quorum. The holders see the same if that quorum has taken a release, and the node has then committed with its peer and returned on an image.
- **Test:** `TestKnownBugRebootWithFewFenceHoldersNeedsNoOperator`.

| Option | Why it was not taken |
|---|---|
| A release or a start needs more than a quorum of the hosts | A majority could then not serve after the others' death. |
| Hosts persist the fences, which would cover only the restart | A host on an image would confirm a released fence. Keeping them in the machine's memory needs a new file and a proof that no release is missed; it was not built. |
