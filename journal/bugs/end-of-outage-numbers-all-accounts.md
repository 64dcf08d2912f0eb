# The end of an outage numbered all spilled accounts at once

- **Found by:** letting the lost nodes return in the script for [unspilled entries](unspilled-entries-unbounded.md), with 768 accounts of 6,000 entries.
- **How it showed:** nodes reached 943 MiB at a bound of 512, and the other accounts of those ranges took no transfer for 14 s.
- **Causes:** a step was bounded, but the resolver sent one for every account in the same tick. And each account kept the memory of its last step.
- **Fix:** a store has about 16,384 entries numbered per tick, and a step frees the entries that it has numbered.
- **Test:** `TestManySpilledAccountsAreNumberedInBoundedPasses`. The script then showed 476 and 490 MiB, and single failed transfers, on four cores for twelve nodes.
- **Cost:** the reads of the last account wait until all others are numbered, which took 5 to 15 s there.
