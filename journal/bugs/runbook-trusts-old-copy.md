# The reboot runbook recommended `trust-disks` for an old copy

**Found by** the independent test of the manual, a model.

**How it showed.** One row of the table of failures covered a reboot and a disk that may be an old copy. Following it beside a restored image lost ten acknowledged transfers, with exit status 0.

**Fix.** The table has two rows. The one for a copy forbids the command, and names `accept-data-loss`, which reports what it cannot establish.

**The command is unchanged.** It is the operator's statement that no disk is a copy, and already refuses wherever any running process has evidence of one. In this case none has: the image is bit for bit a rebooted disk.
Two further guards were considered, and not built:

- A required flag would repeat that statement, and break every documented use.
- Gateways could save the sync counters that they observe. The first start on an image raises its counter above all saved ones, so the evidence would end with a second start, unless the gateway retired the store.
  That would also retire every store after an intended return of all nodes to their copies.

**Test.** None in the project; the row is prose.
