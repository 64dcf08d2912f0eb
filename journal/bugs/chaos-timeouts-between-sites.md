# Calls of `kalden chaos` reach their deadline between sites

**Found by** the comparison of six voters with three, by a model.

**How it showed.** With round trips of 5 ms, or sites 10 ms apart, up to 1% of the calls timed out without any fault. No answer was wrong. The first guess was the 250 transfers a second between nearly empty accounts.

**Cause.** It is the account updates. An update waits until the account's locks have drained, and the transfers that it has rejected go before the next one. The simulation ran each part of that traffic alone, at a round trip of 20 ms:

| Traffic | Failed calls | Slowest call |
|---|---|---|
| 200 transfers/s between the four nearly empty accounts, for 20 s | 0 of 4,247 | 1.5 s |
| The holds, reversals and updates of the three card accounts, for 30 s | 239 of 1,024 updates, and 1 of 4,961 others | 5 s |

At 10 ms the second had no failure. Three runs on real processes had none either, but in the two that were analysed, updates had the highest p99: 1.1 s and 1.9 s.
One account with 50 transfers/s sustained 3.3 updates/s at 20 ms. At 5 and 10 a second only about 2.8 and 2.1 committed, so an overload also wastes work.

**Failed attempts.** Two changes of the gateway alone were measured with the test's load, 300 updates and 1,500 transfers in 30 s at 20 ms:

| Change | Failed updates | Failed transfers |
|---|---|---|
| None | 236 | 0 |
| Each gateway runs one update at a time | 248 | 0 |
| An update does not yield to the transfers that an earlier one has rejected | 154 | 0 |
| Both | 48 | 830 |

The updates thus gain only what the transfers lose. They would have to share a drain, or commit without the exclusive lock. That changes how replicas apply a prewrite, and so needs a cluster version.
Lowering the rate of `chaos` would only hide the limit.

**Test.** `TestKnownBugFrequentUpdatesOfABusyAccountTimeOut` is an expected failure.
