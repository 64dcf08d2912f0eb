# Testing alerts on their causes

Every rule had a unit test on hand-written series, and all passed while one gateway's 0 masked the backup's lag.
Such a series states what its author believes that the product exports, so it repeats the rule's mistake.

| Option | Assessment |
|---|---|
| A Prometheus server, in real time | Not built: the longest `for` is 30 minutes. |
| A server with shortened rules | Not built: it would test other rules than the shipped ones. |
| Real scrapes, extrapolated, in `promtool test rules` | Chosen. A cause takes 8 to 40 s, and causes run in parallel. |

Five seconds of scrapes become 40 minutes. Counters, free space and growing ages keep their measured rate, and other gauges repeat.
The price is that a transition looks permanent: a few elections after a node's death fired `KaldenElectionsFrequent`. So the test
records again until the alerts are the expected ones, and fails after 90 s. It cannot see a wrong alert that ends by itself.

What the causes showed:

- `KaldenSealingLagHigh` takes the minimum over gateways, so a 0 masked it as it had the backup's lag. This was found by reading
  the rule: an age is 0 on a gateway that has not read the ledger clock and whose own clock is behind.
- A request range without a majority does not leave old locks, as was first assumed. Living coordinators remove them: the
  oldest was 1.3 s. The coordinator has to die too.
- A gateway that restarts then is not ready if a request row of its keys is in that range.
- On two busy cores the healthy cluster fired `KaldenTransferLatencyHigh`. The test now requires its silence only for a
  recording in which the client measured no transfer above 50 ms.

When six voters became the default, every cause kept three. The independent review of the tests, a model, noted that. Three causes now have six:
a healthy cluster, the loss of a rack, and the loss of three nodes. The rules needed no change.
