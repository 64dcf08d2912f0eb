# Deliberate bugs without luck

## Problem

Each of 110 bugs had its own build of the simulation, and the check took over 56 minutes of CPU time. A bug had to fail one of 300 seeds.
Any commit changes every seed, and four bugs had needed 80 to 136, so one of them could survive by chance. A replacement that no longer
applied was noticed only in that check.

## Options

| Option | Result |
|---|---|
| One build per bug | Compiles every package above the changed one, and links, each time |
| Switches in the source | One build, but the bugs would be in the release |
| One overlay in which each affected function starts with a branch to a mutated copy of its body | Chosen: 18 minutes of CPU time. Seeds fail at the same simulated instant as before. A bug must be inside a function. |
| A targeted test for every bug | Cheapest, but no longer shows that the faults and the checker find the bug |
| A targeted test for each rare bug, and 600 seeds for the rest | Chosen. More seeds cost nothing unless a bug survives. |

## Detection rates

Each bug ran from seed 1000 until five seeds had failed. Those that stay with the seeds needed at most 109, and most under 25.

| Moved to a targeted test | Failed seeds |
|---|---|
| `sealer_overlap_skips_unread_intervals` | 1 of 63, from seed 0 |
| `damaged_rows_read_as_absent` | 5 of 165 |
| `sealer_does_not_close_tail` | 5 of 155 |
| `single_segment_header` | 5 of 141 |
| `damaged_rows_leave_no_floor` | 5 of 128 |
| `missing_anchor_is_trusted` | 7 of 116 |
| `campaign_below_floor` | 5 of 73 |
| `clock_not_copied_at_restart` | 5 of 60 |

An existing test caught each of them.

**Wrong guess:** that the first failing seed shows how rare a bug is. Both bugs of damaged rows had failed seed 0, and
`same_term_after_loss`, which had needed 11 seeds, failed 5 of 8.
