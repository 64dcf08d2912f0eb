# The diagnosis said "No money is moving" while transfers committed

## Problem

With only placement's majority down on 60 nodes, the console reported an outage for 5 s in two of four trials.

A status first probes the oracle, placement and the tail, then asks placement for its summary, and probes again if that took long. If placement
lost its majority between its probe and the summary, the summary waited 1.5 s times `timeout_scale`. From a scale of 2.5 on, that is the whole deadline
of this step. The second probes then timed out at once, and the diagnosis took a probe without an answer for a range without a leader. The page kept
that one answer until the next status arrived, 5 s later.

## Options

| Option | Result |
|---|---|
| Give the summary only 60% of the remaining time | Taken. It removes this cause, but any other timeout would still be an outage. |
| Trust only the gateways' counters | Rejected, because they cannot tell an idle cluster from a stopped one. |
| Require a second source for a timeout: nodes that are down, replicas that wait, or failing transfers | Taken. An unconfirmed timeout is the warning `probe_timeout`, and in an idle cluster the state `UNKNOWN`. |
| Never say `STOPPED` while a gateway counts commits | Taken. Pings can time out too. The cost is that a real outage first reads "Money may have just stopped", beside its critical problem. |

## Measurements

60 nodes and two gateways on two shared cores, `timeout_scale` 4, 300 transfers/s, and SIGSTOP for three of five voters.

| Failure | 9867983 | Now |
|---|---|---|
| Placement, with six clients that poll the status without a pause | A false `STOPPED` in 2 of 4 trials | 0 of 4 |
| Placement, with the first status call after the failure | 0 of 4 | 0 of 4 |
| Oracle, one trial | `STOPPED` after 3.2 s | `UNKNOWN` with `oracle_down` after 3.2 s, and `STOPPED` with the next answer, after 6.8 s |

Four trials prove little, so `TestSummaryTimeoutLeavesTimeForTheProbes` forces the sequence.

## Wrong guess

The first guess was that a surviving placement leader answers the probe until it notices the loss of its majority. The second row tested that and
found nothing. The false answer needs a call that is in progress when the majority fails.
