# One diagnosis for the console and `kalden status`

## Problem

The console computed a badge in JavaScript, and `kalden status` printed counts. Neither said whether money was moving or what to do, and
they could disagree. One `NOT_ATTEMPTED` result, which the client repeats, made the badge critical. Without placement the page had no nodes,
and it noticed that its own gateway hung only after a timeout of 8 s.

## Decision

The gateway surveys the cluster and derives the texts in a function without I/O (`admin/survey.go`, `admin/diagnosis.go`). Both clients print the result.

| Question | Options | Choice |
|---|---|---|
| Is money moving? | A probe transfer; the growth of the sealed log; the gateways' counters with the state of the ranges | Counters and ranges. A probe would write to the ledger forever, and cover one account range. Sealing trails by 1 to 3 s, and stops behind one lock while transfers continue. Counters alone cannot tell an idle cluster from a stopped one. |
| Which nodes exist without placement? | The gateway's last list; the registry of a surviving replica | The last list for 30 s, then the registry. A gateway that nobody has asked before the failure has no list. |
| Which of them are down? | The router's heartbeats; a ping of each | A ping. Heartbeats cover only the nodes that the gateway has just used. |
| Does the page's gateway hang? | A short timeout on the status; a separate call | `/healthz` with 2 s. A status takes 1.6 s while placement is down, and longer during its election. |

The rates come from the histograms that transfers already record, read once a second outside the loop. A gateway asks placement for the list
of nodes at most every 2 s, unless a count has changed.

## Time until the page shows a failure

`.ci/check-console` prints these. Nine nodes and two gateways without transfers, on one machine of 32 vCPUs, default timeouts, SIGSTOP.

| Failure | Load average 18 (ms) | Load average 54 (ms) |
|---|---|---|
| A node | 655 | 860 |
| A rack | 965 | 1,113 |
| Another gateway | 2,218 | 1,927 |
| The page's gateway | 2,136 | 2,253 |
| The majority of an account range | 2,512 | 2,603 |
| The majority of the oracle | 1,134 | 1,129 |
| The majority of placement | 1,618 | 1,634 |
| All nodes | 1,617 | 1,617 |

The lower bounds are placement's: 0.8 s for a node, 2.4 s for an idle one, and 2 s for a gateway. The page adds up to 0.3 s and one call.
Nothing was measured on 600 nodes, where the first ping also opens a connection to each node within its 0.5 s.

## Wrong guesses

- The message about a silent gateway first linked only to the gateways that were last seen live. The browser test paused one gateway just after the other had
  resumed, and the page offered none. It now links to all.
- The pings first had fixed timeouts. With a high `timeout_scale` their sum would exceed the call's deadline, so each step now takes a share of the remaining time.
