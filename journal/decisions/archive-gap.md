# A later period hid a lost one

## Problem

A cold range raised its coverage to any period that it received. If it had lost an acknowledged page, as after resuming from old disks, the next
period raised the coverage past the gap, and a lookup reported an archived request key as new. The purge trusted the cursor, which records only
that a page was acknowledged once. A review of the availability rules found this; no test did.

## Options

| Option | Result |
|---|---|
| **A page names the previous period, and the cold range rejects it below that coverage** | Chosen. It costs 9 bytes per write. Reads of the lost rows fail instead of being wrong. |
| Store the coverage as a set of periods, so that later ones are still archived | Not built. The hot range would not grow, but every lookup of a request key needs all periods anyway. |
| **Read the coverage again before the purge, and copy again from the start if a page is missing** | Chosen. The cursor need not move back, because advancing it over copied rows changes nothing. |
| Wait for every cold replica before the purge | Rejected: one slow replica would stop the purges of all its hot ranges. One that answers gets a second. |

The leader's answer includes its descriptor. The router's cached route keeps old followers for as long as its leader is right, so
the archiver could otherwise ask two removed replicas for ever.

Both rules need cluster version 5. A range recovery still closes gaps with the older write, which has no such check, after it has computed the rows again.
No command yet does that for a cold range that has its majority.
