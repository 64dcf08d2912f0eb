# Range recovery decides in a pure function

**Problem.** The types `step` (15 fields) and `replay` (21 more) had 128 methods, and every phase could change every field.
The rules that decide an attempt were interleaved with reads, so only the simulation could test them. A second commit path would
have added its cases to that shared state.

**Difficulty.** Four kinds of reads depend on earlier decisions: the accounts of an attempt that is still open, the later records of
an undecided commit's accounts, the commits of an import's segment, and the used timestamps below a successor's commit. The evidence
table can have a billion rows, so it cannot be an argument.

| Option | Result |
|---|---|
| Collect every fact first | Not built. The used timestamps depend on a timestamp that the decision itself chooses, and every recovery would read accounts that it does not need. |
| Pass a read-only interface to the rules | Not built. It is the smallest change, but the rules would still block and fail, and tests would need a fake cluster. |
| `Decide(facts)` returns a plan or a query | Chosen. The caller answers the query and calls it again. |

**Cost.** `Decide` runs up to three times, once more for each window of replaced commit timestamps, and once more if the log
contradicts a checkpoint. The last two kinds repeat the search for needed commits, and each already needed a scan of the evidence table.
The function now runs outside the event loop. These costs were not measured.

**Comparison.** A temporary build ran the earlier replay up to its report before each new one, in all recovery tests of the simulation with
`-recovery-seeds 60`. In 538 replays, all 5,505 attempts that both saw had equal verdicts, and the reports had the same loss, reasons and
number of missing records. Another 106 attempts, all disproved, were gone by the second run. In 15 further replays both refused for the same cause.
Two seeds of that build, 54 and 76, were among those: they hit the documented refusal for purged rows that no checkpoint covers,
which `TestLostRangesRecoverUnderFaults` does not expect.

**Wrong first choice.** The check that each rolled-back attempt is disproved or listed was an assertion. A panic would erase the gateway's
memory, which can have the only copy of a record, so it is a refusal.

**Adding a commit path.** Give `decision.Attempt` the facts that the path leaves, fill them in `factCollector`, and add rows to the table tests.
