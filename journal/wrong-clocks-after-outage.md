# Voters that restarted with one wrong time misdated records

**Found by** a reading of the documents by a model; they listed it as a limit.

**How it showed.** In the simulation, all voters restarted with wall clocks an hour ahead, and records were dated an hour ahead, for good, although the gateway had kept running.

**Cause.** Only the voters were asked, and to them a wrong time looks like a long outage.

**Fix.** A gateway advances its last reading of the ledger clock by its monotonic clock, and reports it while it gets no timestamps, if its wall clock agrees. The oracle does not start at a time over 10 s from a report, until the clocks are corrected or stepped. Reports first expired after 1.5 s, and a review by another model showed that a short pause of the gateway then admitted the wrong time. The leader now keeps the latest for its term. A gateway that merely refused to sign would come too late: the lead exists once the epoch has begun. A report that is over 10 s ahead of a running ledger clock, and that the voters' wall clocks confirm, steps it: their monotonic clocks have stood still.

Two cases stay open. If no gateway that kept running reaches the leader, every clock that the oracle sees is a wall clock, and those that agree wrongly equal a real outage. If the gateways freeze with the voters, that equals a step of all wall clocks, which must not move dates, so they are behind until `clock step`. With a running gateway, the transfers that commit before its report takes effect are still misdated.

**Test.** `TestRunningGatewayExposesWrongClocksAfterAnOutage`, `TestRunningGatewayCorrectsVotersThatFrozeTogether`. Expected failures: `TestKnownBugClocksThatAllStartWrongMisdateRecords`, `TestKnownBugClocksThatAllFreezeMisdateRecords`.

**Cost.** A read of the clock per gateway every 10 s, and a second more after an outage of all voters of over 10 s. The report needs cluster version 4.
