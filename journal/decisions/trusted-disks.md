# Confirming the disks, and recovering from three of six

**Problem.** A rebooted disk [equals an image of it](../bugs/machine-image-is-trusted.md), so a range can wait although nothing is lost. The only way out excluded
the absent store, made the ranges incomplete, and could ask to accept a loss. With a second dead node it hung, because a recovery reads the other ranges.

## `node trust-disks`

| Question | Choice | Rejected |
|---|---|---|
| What does it change? | The store becomes trusted as if it had caught up, so it also restarts, fences and receives replicas. | A flag in memory would stop the ranges again at each restart of a process. |
| Which boots does it cover? | A first survey collects the incarnations, and a second names them. | One broadcast could be delayed into a later boot. A record in placement needs a leader. |
| What does it override? | Only the absence of the volatile anchor | A missing anchor proves no copy, but a reinstalled server has none either, and an operator would not call that a restored disk. |
| Must the store have joined? | No. It takes effect with the store's first log batch, after its observers have answered. | Three survivors of six cannot join, and could then never be confirmed. |

The anchor used to keep only that a store was untrusted, so a restart would have made copied files look like a reboot. It now keeps the evidence too.
An anchor of an earlier release lacks that field, so a copy that was detected before the upgrade can be confirmed.

From the command to the first transfer took 1.3 to 2.2 s in twelve trials with nine nodes, and 2.6 s in two with three. Most of it is the survey's wait for the dead nodes.

## A lossless force

Three voters of six intersect every quorum. If all three are current, their longest log has every committed entry.

| Option | Verdict |
|---|---|
| One survivor, an incomplete range, and an infinite watermark | The journal and the oracle would still need gateways and a backup, for nothing. |
| One survivor that serves at once | It would acknowledge writes that only one disk has. |
| The longest log commits an entry that removes only the lost voters (chosen) | The survivors elect a leader and replicate as usual. |

The lost stores are excluded before the survey that counts, because one that is only cut off from the gateway could still commit with a survivor.

**A wrong guess.** The first version waited a second for lagging survivors to apply a missed split. In one seed they got a snapshot of the left side instead, never
created the right side, and that was recovered as incomplete. A trusted store that has never had a replica now counts as an empty log.
