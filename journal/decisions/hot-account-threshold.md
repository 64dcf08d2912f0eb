# "Hot accounts" listed sampling noise

A range keeps 127 sampled keys, and an account counted as hot with three of them. The table gives the expected number of accounts that one range lists
under uniform traffic, from the binomial distribution.

| Equally busy accounts in the range | 3 hits | 8 hits | 10 hits |
|---|---|---|---|
| 20 | 19 | 6.1 | 2.1 |
| 50 | 23 | 0.21 | 0.013 |
| 100 | 14 | 0.005 | 0.00007 |
| 1,000 | 0.30 | below 10^-8 | below 10^-12 |

The threshold is now 10 hits. With 20 accounts each really has 5% of the range's load, so a listed one is overestimated by less than a factor of two in most cases.
A larger sample would resolve smaller shares, but it costs memory in every replica and changes load-based splitting, so it was not tried.
On the skewed load of `kalden bench` with 2,000 accounts, the list went from ten entries to between three and six.
