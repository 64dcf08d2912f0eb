# When an untrusted replica of six voters may resume

Ranges that still change are to have six voters, two per rack, with a quorum of four. One rack may return on old disk
images that nothing detects. The design let an untrusted replica resume after five answers including its own, or three
from trusted stores. `internal/testing/quorummodel` searches that rule exhaustively.

**The rule as designed loses a committed entry. It is safe within the bounds below once each voter adopts the asker's
skipped term before it answers.** That result assumes that a term skip exceeds every forgotten term, which [eras](#making-the-skip-certain) ensure.

## The corrected rules

A full round has the answers of all voters. Any other round is partial. Rules 4 and 5 are the correction.

1. A partial round needs five answers including the replica's own, or three from trusted stores. A restored store is
   trusted only once it has reached its floor.
2. The floor is the highest position of the answers. The replica neither campaigns nor votes for a log below it, and
   treats its vote in the highest term of the answers as cast.
3. A replica below its floor repeats the round, by the same rules, and keeps the lowest floor.
4. **An answer counts in a partial round only if its sender has first raised its term to the asker's skipped term.**
5. **A partial round always skips terms, also beside a live leader.**

Every quorum has two voters outside the restored rack. Five answers omit only one voter, so one of those two answers.
If it acknowledged the entry before, the floor covers the entry. Rule 4 keeps it from acknowledging, or voting, in a
forgotten term afterwards. Three trusted stores also intersect every quorum.

## The counterexamples

A and B are the restored rack. `go test -tags long -v ./internal/testing/quorummodel` prints every trace. It takes about
145 s on three cores, and 3 GiB.

**Without rule 4, a paused leader completes its quorum after the rounds.**

1. C leads term 1. A and B acknowledge its entry, which makes three copies. C pauses.
2. A and B return on images without the entry.
3. Each gets answers from the other and from D, E and F: five answers, and three trusted ones. Both floors are zero.
4. D wins a later term with A, B and F.
5. C resumes. E is still in term 1, and acknowledges. C commits an entry that the leader D lacks.

The term skip of A and B does not help, because neither C nor E has to receive it. A pause is not necessary either: in
another trace B leads, counts A's forgotten acknowledgement and a delayed one of D, and is then restored too.

**With four answers, a power cut suffices,** as the design review measured. A, B, C and D commit an entry. A and B return
on images, get answers from each other and from E and F, and elect E.

**Without rule 5, a paused candidate completes its election.** C leads term 1. D campaigns in term 2 with an empty log,
gets the votes of A and B, and pauses. A and B are restored, resume in term 1 beside C, and commit with C and E. F then
votes for D.

## Results

Each search has two campaigns and two restores unless its row says otherwise. A search stops at its first violation.
States that differ by a permutation of C to F count once. An asterisk means that only C to F campaign, and a dagger marks
a single run that is not among the tests.

| Difference from the corrected rules | States | Result |
|---|---:|---|
| None | 1,437,169 | Safe |
| Three restores † | 6,750,579 | Safe |
| Other steps between the answers of a round, one restore * | 2,422,898 | Safe |
| The same with any candidate † | 4,048,528 | Safe |
| A vote is repeated for the same candidate, one restore | 395,438 | Safe |
| The same with two restores † | 5,058,948 | Safe |
| The processes of A and B restart, and stay trusted if they had caught up | 2,752,671 | Safe |
| Rounds time out after any query, once both voters are restored * † | 6,174,951 | Safe |
| The same, and each restore stops all leaders and candidates * | 3,896,179 | Safe |
| Rounds time out between their answers, one restore * † | 14,277,356 | Safe |
| **No rule 4: the rule as designed** | 807,396 | **Lost entry in 15 steps** |
| No rule 4, only five answers * | 304,727 | Lost entry in 15 steps |
| No rule 4, only three trusted answers * | 320,832 | Lost entry in 15 steps |
| No rule 4, each restore stops all leaders and candidates | 508,902 | Safe |
| No rule 4, one restore | 119,844 | Safe |
| Four answers, each restore stops all leaders and candidates * | 490,867 | Lost entry in 15 steps |
| Four answers in a repeated round, which then lowers the floor * | 764,887 | Lost entry in 16 steps |
| Two trusted answers * | 1,123,752 | Lost entry in 15 steps |
| A replica below its floor counts as trusted * | 744,420 | Lost entry in 16 steps |
| An active replica below its floor is trusted after a restart * | 1,002,178 | Lost entry in 16 steps |
| No floor * | 307,030 | Lost entry in 15 steps |
| The skip is one term, which need not exceed the forgotten terms * | 286,440 | Lost entry in 15 steps |
| No rule 5: five answers with the leader's need no skip * | 538,598 | Lost entry in 15 steps |
| The vote in the highest answered term is not treated as cast * | 159,448 | Two leaders of one term in 12 steps |

A second check lets any one voter die in every state, gives each waiting replica one more round, and requires that some
live log can win an election.

| Rule | States | Result |
|---|---:|---|
| Lowest floor, one campaign | 11,151 | An election is always possible |
| Lowest floor, two campaigns † | 1,437,169 | An election is always possible |
| First floor, one campaign | 3,048 | Five live voters stall after 8 steps |

A repeated vote for the same candidate is harmless here, because the rounds already keep a restored leader out of its old
term. The study's model had no rounds and needed the prohibition. Keep it for images that are wrongly trusted, as after a
mistaken confirmation by an operator.

## Bounds and assumptions

- **A skip exceeds every term that the replica has forgotten.**
- A response reaches only the process that asked. Requests are delayed, duplicated and reordered without limit. A response
  is counted at once or never.
- A leader appends one entry, syncs it at once, and replicates its whole log in one message.
- A round is one step, except in the rows that say otherwise. A partial round may begin in any state, so a voter that is up and silent needs no step of its own.
- C to F never forget, and their own rounds are omitted. The election check thus does not cover six untrusted replicas.
- Membership changes, pre-votes, reads, snapshots, splits, damaged logs, fences, abandoned stores, restored memory and the
  detection of old copies are omitted.

## Making the skip certain

The random skip of three voters, 64 to 4,096 terms, would only probably exceed a forgotten term, least so if that term came from a skip.

| Option | Verdict |
|---|---|
| A larger random skip | Two skips from one term are still in either order. |
| The wall clock as the term | No other safety property uses a clock, and a restored machine is the likeliest to have a wrong one. |
| The sync counter as the term | An image forgets it too. |
| Eras of 2^32 terms (chosen) | A replica enters a new era only once a quorum has synced the previous one. |

Answers that cover every quorum thus show an era that is at most one below that of any term anywhere. The first partial round learns it,
and two more raise the terms by one era each. A single jump of two eras is unsafe: it can reach one voter, be forgotten, and be repeated to the same term.
`TestFinalTermExceedsEveryEarlierTerm` searches the product's arithmetic with three restarts and delayed queries, in 499,296 states.
The remaining assumption is that elections and random skips use fewer than 2^32 terms while no quorum learns of them.
It costs three round trips, two syncs on each side, and afterwards four more bytes per encoded term.

## Joint configurations and images from before the growth

A second model has one leader that enters and leaves a joint configuration, with a write after each step. In every state it tries each restore and each set of
answers, and requires that the leader can never commit above the floor. It has no elections, which the first model covers for fixed voters.

| Change, and the voters that a round counts | States | Result |
|---|---:|---|
| Three to six; both halves of the newest descriptor in any answer | 43,556 | Safe |
| Six to three; the same | 43,275 | Safe |
| A replacement outside the restored rack, and inside it; the same | 239,919 and 108,103 | Safe |
| Three to six; only the six | 149 | Lost entry |
| Six to three; only the six | 5,028 | Lost entry |
| Three to six; the descriptor of the image | 5,900 | Lost entry |

A half of three needs all its voters, or two trusted ones. A power cut with a dead voter of that half therefore still waits, but a range is joint only for milliseconds.

## In the product

`rejoin/partial_rounds.go` has the rule, and `quorum.Coverage` its counts. `multiraft/six_voters_test.go` replays each counterexample on the replication code,
and `simulation/mutations/six_voters.go` removes each safeguard and requires that replay to fail.

- **Trust is per replica,** as in the model. A store stays untrusted while one cold range waits, which must not cost its hot ranges their three trusted answers.
- **Six voters use no fences.** Their proof allows for no second image. A may have fenced E and F while B has not, and B may commit with A, E and F.
  A would resume with B, C and D, and then be B's third trusted answer.
- **A full round gets 0.5 s first,** because a partial one costs an election.
- **A voter without its replica does not count,** because it has no term to raise.
- The first replay of the second vote passed without its safeguard: the first leader's empty entry was a floor that refused the second candidate. The first must still be a candidate when it answers.

| Real processes, nine nodes on three shared cores, no load, ten trials | From the start of the nodes to the first transfer |
|---|---|
| A power cut with one dead voter | 0.7 to 1.0 s |
| A rack dies as another voter reboots | 0.6 to 0.8 s |

## Rejected options and failed attempts

- Requiring the leader's answer instead of rule 4 waits whenever the leader is the dead server, and misses the paused
  candidate (the row for rule 5).
- Requiring all six answers gives up the purpose: resuming beside a dead server.
- The study's model gives a restored voter no state, so it cannot express rounds or floors. Only its approach was kept.
- The first version delivered every answer in a step of its own. With two restores and two campaigns, no search ended
  within its timeout of 20 s, so rounds became one step. **Two concurrent rounds with interleaved answers remain unsearched.**
- Rounds that time out between the two restores, or after raising a term only partly, exceeded 6 GiB without a result.
- Three campaigns, with only C to F as candidates, reached a memory limit of 5 GiB without a result.
