# Overload outlasts a restart of the cluster

- **Found by:** `kalden chaos` with 1,200 ranges and all processes on two cores; the script `overload-outlasts-cluster-restart` repeats it.
- **How it showed:** a minute after the last fault, a few transfers per second succeeded.
- **First cause:** a busy loop paused for over 300 ms, its peers took it for down, and the hundreds of elections paused them in turn.
- **Fix:** a store doubles its timeout while at least two peers keep returning just after it.
- **Regression:** an independent test, a model, showed that a node whose own link flapped raised it too, and delayed the next failover from 0.16 to 1.7 s. It now also needs a pause of its own loop (`TestTimeoutStaysWhileTheOwnLinkFlaps`). The measurements below precede that.
- **Test:** `TestTimeoutGrowsWhileSeveralPeersKeepPausing`, `TestTimeoutStaysForOnePausingPeerAndForOneInterruption`.
- **Cost:** in that state, and for up to 30 s after it, a silent failure is detected after up to 2.4 s instead of 140 ms.

## Measurements

One run each at 500 transfers/s, because on these two cores the script's 1,200/s collapse without any fault too.

| Build | Changes of a peer's state in about a minute | Transfers |
|---|---|---|
| Before | 1,111 | Under 5/s in the sampled seconds after the faults |
| With the adaptive timeout | 109 and 125 | Bursts of 100 to 550/s, with relapses |
| Also no admission beyond the window, and 80 leader polls/s per node | About 50 | All calls answered 4 s after the last fault; a relapse 4 s later |

## Three further causes

| Cause | Fix | Test | Cost |
|---|---|---|---|
| A gateway started 512 calls per 500 ms whatever was in flight, to probe for the end of an outage. A cluster that completes fewer got a queue in which all expire. | While more calls are served after 1 s than within 150 ms, stalled calls count against the window, and 16 probe. An outage serves none late, so it keeps the old floor. | `TestOverloadOfASlowClusterEndsWithItsCause`: 0 calls a second before, all of the capacity after | If most calls take over 1 s, a gateway has only 512 in flight. |
| The busiest of several starved nodes was an outlier, handed over 400 leaders, and made the next one the busiest. | `starved_cpu` does not count while half of the peers keep pausing too. | `TestNodeKeepsItsLeadersWhileItsPeersAreStarvedToo` | A node that alone stays starved is degraded up to 10 s later. |
| A router polled the followers of every late range ten times a second, with about a tenth of all CPU time. | For a node that serves other ranges, 80 polls a second, and beyond them one per range and 500 ms. A silent node has no limit. | `TestLateRangesOfAServingNodeArePolledSparingly` | If many ranges of a serving node lose their quorum, their new leaders are found up to 400 ms later. |

The script at its own 1,200/s, on two cores of a host with a load average of 10 to 75. Its clients repeat a failed call up to three times.

| Build | Runs | Passed | Transfers a second in the last 10 s before the check |
|---|---|---|---|
| Before | 2 | 0 | Mostly under 30 |
| The gateway's limit alone | 2 | 0 | 40 to 1,400; each relapse began with a degraded node |
| The rule for starved peers alone | 2 | 0 | 100 to 2,200, and falling |
| Both | 5 | 1 | 500 to 1,650 |
| All three | 9 | 4 | 400 to 1,950 |

The late threshold was 500 ms in all but the last four runs. In two runs of the fourth row, one of which passed, `starved_cpu` was switched off instead.

## Open

The cluster no longer collapses, but in about half of the runs it still refuses calls at the end. Without faults, the two cores carry the rate with little to spare, at a median of 25 to 100 ms.
After the faults they also move hundreds of replicas to the two added nodes. Those moves have no bytes to speak of, so the pacer does not slow them.
Stopping them under overload was rejected: adding nodes is the operator's remedy for it. The script remains an expected failure.

## The moves are not the main cause

A later attempt separated the script's two faults, with one run each on two cores of a busy host. It changed no code.

| Run | Result | Transfers a second near the end |
|---|---|---|
| Three nodes, no fault | Passed twice. In the run that measured it, the cores had no idle time | About 1,300 |
| Three nodes, only the restarts | Passed | About 1,400 |
| Only the added nodes | Failed | 500 to 950 |
| **Five nodes from the start, no fault** | Failed | 400 to 1,000 |
| Both faults | Failed twice, once with about two moves a second | 300 to 1,100 |

Five nodes that share two cores thus cannot carry the rate, with or without a restart, and slower moves would not make the script pass. Its control has only three nodes, and does not show that.
What remains is that goodput falls to about half once the load exceeds the capacity.
