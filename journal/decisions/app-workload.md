# Measuring and checking the pages that an app reads

**Problem.** `mixed` set `amounts_only`, which no banking app can use, and nothing checked the counterparties or references of a page under load.
With default pages, `9867983` did not sustain 25,000/s on 32 vCPUs. Any change of the entry format needs both the workload and that check first.

**Decision.** Default pages are the default of `kalden bench`, and the workload `app` adds references, pages of 25 entries and accounts with a history.
The fault tests, the simulated benchmarks and the demo keep `amounts_only` and their sequence of random numbers, so their limits still describe the same load.

| How to compare an entry with what was sent | Result |
|---|---|
| Keep every transfer | 48 bytes each, or 1.9 GB for 40 million, before an index |
| Read the entry's evidence | Adds reads to the measurement, and compares the ledger with itself |
| **A table of 2^18 acknowledged transfers, by a hash of the transfer ID** | Chosen: 14 MiB, and exact. It misses old entries, and those whose acknowledgement has not arrived. |
| **A checksum of the request key, the accounts and the amount in the reference** | Chosen for `app`: no state, and it covers entries of any age and of earlier runs. It would miss a reference exchanged between two old transfers with equal accounts and amounts. |

The check takes a page's first entry and one that the snapshot timestamp selects. It draws no random number, because results arrive on other goroutines.

**Initial entries.** The 24 entries after a funding come from 12 rounds of plain transfers over all accounts. Transfers with many postings would be faster,
but their large, shared records would not cost what a customer's page costs. The records of one page are thus a round apart, although all are minutes old.

**Not specified, and chosen so.** Balances use the accounts of `mixed`. A next page is timed from the arrival of the first, and counts in `entries_per_page`.
An account with exactly its 25 initial entries has no next page, so a short run follows fewer than 5% of its pages.

**Cost.** Building a request with its reference, storing it and checking one page take 1.0 µs together (`BenchmarkPageDetails`). On three cores that also ran three nodes and a gateway,
a run of 10 s with 200,000 accounts took 93 s, mostly for its 2.4 million initial transfers. It had 24.5 entries per page, and compared 11,131 entries without a violation.
