# Overload outlasts a restart of the cluster (open, one cause fixed)

- **Found by:** `kalden chaos` with 1,200 ranges and all processes on two cores; the script `overload-outlasts-cluster-restart` repeats it.
- **How it showed:** a minute after the last fault, a few transfers per second succeeded.
- **Cause that is fixed:** a busy loop paused for over 300 ms, its peers took it for down, and the hundreds of elections paused them in turn.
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

## Remaining causes

- A gateway always starts 512 calls per 500 ms, to probe for the end of an outage. A cluster that completes fewer than about 1,000 a second thus gets a queue in which all expire. The experiment above removed that floor, which would also refuse calls that now outlast a failover.
- A router polls the followers of every late range ten times a second, which took 13% of the nodes' CPU time. The experiment's limit would slow the failover of many ranges.
- One starved node after another is degraded, and hands over 400 leaders. The relapses coincide with that.
