# Rolling restarts in batches

**Problem.** `rolling-restart` took one node at a time. With a reboot of four minutes, 600 nodes needed 40 hours.

| Option | Result |
|---|---|
| A whole rack at once | Rejected. A range with six voters would lack two for minutes, so any further death would stop transfers. |
| Any nodes that keep every majority | Rejected for the same reason. Two rebooted voters of one range would also wait for each other's log positions. |
| One hot node per batch, chosen by `role` | Rejected. All nodes of a small cluster have the role `mixed`, and a role does not show where the journal's head is. |
| The command reads all ranges | Rejected: 1.5 million at the design size. |
| Placement says whether nodes have a range in common | Chosen. It is one pass over the copysets, in the check that a drain already makes. |

The field is `has_disjoint_ranges`, and not its negation, so that a cluster of the previous release, which omits it, restarts serially.

Each range lacks one voter for as long as it did before, so batches do not raise the risk of an outage. They do take capacity, which is why the default
is a tenth of the nodes. Against a fake cluster of 600 nodes without common ranges in a rack, that is 12 batches and 48 minutes
(`TestDefaultBatchIsATenthOfTheCluster`). Real processes were tested with 12 nodes under load.
