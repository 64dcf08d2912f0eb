# Changing the number of evidence tails

## Problem

One tail takes about 250,000 transfers/s. The tail of a record was `start timestamp mod evidence_tail_count`, from each gateway's
configuration, so a cluster could not outgrow its first count. More tails from the start are no answer: they make all members of a
hot copyset lead, which is slower at the bank's peak.

Writers, the sealer and lookups by transfer ID must agree on the tail of every timestamp, whatever a gateway has missed, and without a clock.

## Options

Only the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| 256 fixed lanes, of which gateways use some by skipping timestamps | Lookups need no state, but the sealer still has to know which lanes a stale gateway can write, or scan all 256. Existing clusters need one boundary anyway. |
| A schedule in the head of the log | A gateway would need a lease on it, so transfers would stop with the log's range or with sealing. |
| Tails reject keys of the wrong count | Each change would be a transaction over all tails, and lookups would still need the schedule. |
| **A schedule in the oracle, from its limit plus one** | Chosen. The limit already bounds every issued timestamp, and every writer and reader gets its timestamps there. |

A cluster without a change sends the same bytes as before. After one, each allocation has two or three more, and the schedule travels once per gateway.
A backup needs nothing: a restore lays all records out by its own count.

The sealing gateway decides on growth, because it knows the exact rate of all tails from two heads. That omits refusals, which also write
to a tail, and underestimates while the sealer falls behind.

## Ramps and the end of a peak

On 32 nodes a ramp saturated the first tail about 8 s before others took over, and a burst left several tails, and with them a hot set on all nodes, for good.

| Question | Choice | Alternative |
|---|---|---|
| When to add tails on a ramp | After three consecutive increases of at least 7,500/s each, if the smallest, continued for 7.5 s, passes the limit | A shorter wait above the limit would also add tails for the opening of a million accounts. |
| Which tails may go | Only those added automatically; the oracle's schedule marks such changes | Without the mark, an operator's preparation for a peak would be undone. In a gateway's memory it would not survive a change of the sealer. |
| When | After an hour, doubled with every 16 changes | A fixed hour would spend the 1,024 changes on daily peaks within two years. In the model, ten years of them use under 100. |

In a model with the measured delays (1.2 s of sealing lag, 3 s for a change), the tails are in use before 190,000/s on ramps of up to 11,000/s each second.
One simulation of 12 nodes then added nine tails instead of ten, and all stayed on the three nodes outside the grown hot set. Tails that need over two thirds of the nodes now make it span the cluster at once, as at its creation.
A step looks like a burst, and still waits 7.5 s. In the simulation nine tails and nine hot nodes return to one and six. Neither change has run on separate machines.

## Measurements

Real processes on one machine, two gateways, `peak` at 25,000/s over 20,000 accounts, one run each. Other work kept the load average at 46 to 56 on 32 vCPUs.

| Nodes | Changes | Errors | p99 | Slowest transfer |
|---|---|---|---|---|
| 9, with `max_tail_rate` 15,000 | 1 to 3 by itself; then 6 and 2 by command | 0 of 1.15 million | 37.5 ms; 20 to 152 ms per 3 s | 190 ms |
| 12 | 2, 6 and 1 by command | 0 of 0.7 million | 15 to 33 ms per second | 59 ms |

After the first run, `kalden audit` passed and an export of 1,170,166 records verified. Its three slow intervals coincided with the two
increases; the cause was not found, and the second run, with `kalden slow-requests`, did not repeat them. There the slowest transfer waited 27 ms
for its gateway to find the leader of a new tail. An increase took 2.7 to 3.0 s, and a decrease 0.9 to 1.0 s. Growth at the default rate has not run on real processes.

## Wrong guesses

- "The simulation notices any gateway that misses a change." It caught an oracle that sends only the first change in 1 of 60 seeds, because
  all gateways are then stale in the same way. That bug has a targeted test. Five others failed a third of the seeds or more.
- "A decrease needs nothing from placement." Placement counted tails by their last ranges, which never go away, so all members would have led for good.
  Gateways now announce the count, and the hot set stores the latest.
