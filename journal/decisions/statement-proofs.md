# Proving one statement

Showing that a statement omits nothing took an export of the whole bank, and a receipt discloses every posting of its transfer.
[statement-proofs.md](../../docs/reference/statement-proofs.md) has the result and its current figures.

## What an account commits to

| Option | Assessment |
|---|---|
| Entry count and balance, with a receipt per entry | Stores nothing. But each entry takes 2 KB and discloses its whole payroll. Not built. |
| A hash of each day's entries | One path and one receipt per day: 130 KB for a month. Not built. |
| A hash chain, and the roots at both ends | Periods end only at cutoffs, so one minute of a merchant with 3,000 transfers/s needs its 260 million entries of that day. All old roots must stay provable, so the states of each day are kept, and recomputed after a restore. Not built. |
| **An RFC 6962 tree per account** | Chosen. The newest root proves any period with at most 74 more hashes, so two states suffice and a restore computes one. It stores a hash per set bit of the entry count, where a chain stores one. |

## Hiding the other accounts

A Patricia tree's path shows where the neighbours branch off, which confirms a guessed account ID in a small ledger. A list ordered by a keyed hash hides
that, but lets the bank give an account two leaves. The tree therefore has public positions, a depth of 64, and a keyed hash for each empty subtree. That costs about 80 hashes
per account, and a path of 2 KB instead of 0.9.

Positions start with the CRC-32C that orders the account table. A subtree is then a key range, and no gateway sorts or holds more than one page of a scan.

The secret is a record. A key file would need its own distribution, backup and rotation, and an auditor with an export already has everything that the salts hide.

## Computing a root

A consumer of the log would read each record once, in order, but needs the state of all accounts: tens of gigabytes, on gateways without durable state.
The gateways instead read the tables at the cutoff. That costs a random read of a record per entry, and makes every part idempotent and independent.
The journal table could only append, so it got rows that are overwritten; appending would have added a full state each day.

## Measurements

One node and two gateways of 4 CPUs each, on 32 vCPUs with a load average of 60 to 130 from other work, which inflates CPU times too. 10 million accounts. One run each.

| Root | New entries | Time | Gateways' CPU | Node's CPU |
|---|---|---|---|---|
| First | 11.1 million, of which 10 million in transfers of about 128 postings | 620 s | 1,280 s | 910 s |
| Second | None | 97 s | 170 s | 130 s |

Half of the gateways' profile in the first run was netting all postings of a record for each of its accounts, which is quadratic. They now net only the account's own.

The p99 of `kalden bench --workload peak --accounts 100000 --rate 25000` on that cluster, in runs of 10 s:

| Meanwhile | p99 (ms) |
|---|---|
| Nothing | 19, 22, 17, 18, 19, 17 |
| A root whose reads are paced by their bytes, like an audit's | 86, 63, 84 |
| A root whose reads are charged 2 KiB each, 16 at a time | 1,048, 42, 50, 25, 33, 43 |

The pacer releases a step after 200 ms at the latest, so it passed each batch of 2,048 random reads almost at once. The slowest run had a stall of 1.2 s that carried over from its warm-up.
The logs show no cause. Its load began 2 s into a root that was still unpaced, and three later starts of the load during a root did not repeat it.

On nine separate machines, `mixed` at 25,000/s had a p99 of about 37 ms per second before the first root of a ledger of 70 million transfers. One run each during that root:

| Code | p99 (ms) | Slowest transfer (ms) | Leaders |
|---|---|---|---|
| Unbounded rounds | 38 to 102 as the median of each 10 s | 618 | Evidence ranges changed theirs every 0.5 to 2 s, because a long round counts as a hung read |
| [Bounded rounds](overload.md#reads-within-a-round) | 76 | 177 | Stable |
| Also at most 16,000 random reads/s per gateway, for those without transfers | 68 | 144 | Stable |

The last gain is within the noise. That limit also failed `TestRootSurvivesGatewayFailures`, whose publication then made no progress between the kills, so we dropped it.
A root that reads the log in order would avoid the random reads.

## Wrong guesses

- The test that kills all gateways passed without the stored progress of a busy account: one attempt is enough for 4,500 entries. A second test counts the reads after a failure.
- Ordinary statements date an imported entry by its original time, so a proof for such a year was valid, and empty. It is now refused.

## Open

One account's entries are hashed in sequence. The first root after an upgrade or a restore thus takes as long as one gateway needs to read the history of the busiest account.
Sequence numbers are known in advance, so aligned runs of entries could be leased like segments.

A gateway without transfers does not pace its share of a root, which leaves only the nodes' pacers, and those count bytes.
