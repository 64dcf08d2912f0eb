# The test of short pauses counted a move for load balance

**Found by** a CI run, after unrelated changes had shifted the simulated schedule.

**Symptom.** `TestNoElectionWhileMachinesPause` found one planned election at 1,000 transfers/s.

**Cause.** The test was wrong. It let placement balance the leaders at 20 transfers/s, and raised the rate together with the pauses. The same range moved to the same node with the pauses removed.

**Fix.** Placement now balances at the tested rate first. The pauses, the load during them, and the requirement of no election are unchanged.

It failed again after another shift, also with the pauses removed: the first archive pass split a range 15 s into the 20 s of balancing, and its leader moved 6 s later.
The pauses now begin only after 8 s without an election.

**Test.** `TestNoElectionWhileMachinesPause`.
