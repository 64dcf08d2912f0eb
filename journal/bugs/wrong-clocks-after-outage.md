# Voters that restarted with one wrong time misdated records

**Found by** a reading of the documents by a model; they listed it as a limit.

**How it showed.** In the simulation, all voters restarted with wall clocks an hour ahead, and records were dated an hour ahead, for good, although the gateway had kept running.

**Cause.** Only the voters were asked, and to them a wrong time looks like a long outage.

**Fix.** A gateway advances its last reading of the ledger clock by its monotonic clock, and reports it while it gets no timestamps, if its wall clock agrees. The oracle does not start at a time over 10 s from a report, until the clocks are corrected or stepped. Reports first expired after 1.5 s, and a review by another model showed that a short pause of the gateway then admitted the wrong time. The leader now keeps the latest for its term. A gateway that merely refused to sign would come too late: the lead exists once the epoch has begun. A report that is over 10 s ahead of a running ledger clock, and that the voters' wall clocks confirm, steps it: their monotonic clocks have stood still.

If the gateways freeze with the voters, that equals a step of all wall clocks, which must not move dates, so they are behind until `clock step`. With a running gateway, the transfers that commit before its report takes effect are still misdated.

**Test.** `TestRunningGatewayExposesWrongClocksAfterAnOutage`, `TestRunningGatewayCorrectsVotersThatFrozeTogether`. Expected failure: `TestKnownBugClocksThatAllFreezeMisdateRecords`.

**Cost.** A read of the clock per gateway every 10 s, and a second more after an outage of all voters of over 10 s. The report needs cluster version 4.

## When the gateways restart too

**Found by** the expected-failure test of the first fix, and by the model that reviewed it.

**How it showed.** All processes restarted. The voters were an hour ahead and dated records so, although the gateways and the other nodes had the right time. Also, only
the leader had a gateway's report, so an election after that gateway had stopped admitted the wrong time.

**Cause.** No wall clock outside the oracle was read, and the epoch could begin before any gateway ran.

**Fix.** Gateways report their wall clocks, the leader probes up to 32 other nodes, and no epoch begins before a gateway has reported. Another time blocks the voters' if
most of these witnesses that have either have it, and two machines agree on it. Replicas pass a running gateway's report on in their answers to probes. A log entry
would not do: it can be applied hours later, and a time means nothing without a monotonic clock to advance it.

**Test.** `TestClocksThatAllStartWrongMisdateNoRecord`, `TestTwoMachinesExposeWrongVotersAfterAnOutageOfAll`, `TestReportOfAStoppedGatewayOutlastsTheOraclesLeader`,
`TestOneWrongClockDelaysARestartByATwentiethOfTheOutage`.

**Cost.** After an outage of all voters, up to 250 ms until the first report. One slow clock that is the only witness adds up to a twentieth of the outage, and at most a minute.
Two wrong machines that agree, and outnumber the right witnesses, stop the ledger until they are corrected or `clock step` runs.

**What remains.** Take voters that are an hour ahead and one gateway that is right, after an outage of a second. Every clock reads the same as with right voters, an outage of an
hour, and a gateway that is an hour slow, as a machine without a battery is. One wrong clock must not stop the ledger, so both start at the voters' time in the end:
`TestKnownBugOneRightClockOnlyDelaysWrongVoters`. The delay only gives a time service a chance.

**Wrong guesses.** The nodes that share a range with the leader were too few witnesses; it now asks those that report to the oracle's hosts. Counting processes would have let
one clock that a gateway and a node share stop the ledger. Always waiting for a gateway stopped the archive of nodes that ran without one, so after an apparent outage of at most 10 s
they wait only 30 s. Voters that are behind by just the outage then go unchecked if no gateway starts in that time.

A report that had waited in a socket for over 10 s, and whose gateway then stopped, would have objected to right clocks for good; the independent core test, a model, saw that in the code. An objection
now needs two reports with the same delay (`TestDelayedReportsDoNotKeepTheClockUnset`). A restored cluster reaches the version at which gateways report only after about 2 s, so its first epoch waits up
to 5 s for that, as does that of an upgrade from storage format 1.

That check first compared a report with the last reading of its machine. Beside a node, which is probed every 50 ms, no objection ever counted, and records were misdated. The model that reviewed the
fix found that. It now compares with the same gateway's report (`TestObjectionOfAGatewayOnANodesMachineCounts`), and the clock waits up to a second for the second report
(`TestClockDoesNotStartBetweenAnObjectionAndItsConfirmation`).

**A second reading** of both arguments, by another model, found no error, and two sources of further evidence. Neither is built.
The kernel knows whether a time service has synchronized it (`adjtimex`), so one synchronized witness could stop unsynchronized voters. The test machines cannot show that state.
Nodes without a voter could report a freeze as gateways do, which helps only if all voters and all gateways freeze while another node runs, and would end their idleness.
