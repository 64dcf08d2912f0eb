# One definition of quorums and voter counts

**Problem.** Hot ranges are to get six voters while history keeps three. Placement had one constant, `dataVoterCount = 3`, on 35 lines, and it meant four things:
the voters of a hot range, those of a cold range, the racks that a range needs, and the smallest cluster that tolerates a failure.
`findHotCopyset` took two stores for a majority. Nine packages compared roles by hand.

**Decision.** The package `quorum` has the roles and their predicates, the tally of a joint configuration, the arithmetic of racks, and a `Policy` with a hot and a cold voter count.
Each use of the constant now names what it means. The tally is tested against the raft library for all 262,144 configurations of six members.

| Option | Why not |
|---|---|
| A voter count in each descriptor | The count follows from the range's class, which its bounds already give. Only finality needs a replicated field. |
| A locality of site and rack | A site is a rack in the planned layout, so a second level would have no user. |
| Separate predicates for storing rows | Every member stores rows, because log-only voters were rejected. |

**What the scheduler's model shows with six hot voters** (`TestRangesConvergeToTheVoterCountsOfThePolicy`). No setting selects six yet.

| Nodes | Hot set with three voters | With six |
|---|---|---|
| 6 | none | none |
| 9 | 2 copysets | none |
| 18 | 3 copysets | **none** |
| 30, 60 | 3 copysets | 3 copysets |

Repair grows each range in one move, to two voters per rack. Two results were unexpected:

- With 18 nodes the hot set ended, because its stored count of three copysets no longer fitted. A change of the voter count must rescale that count, and allow a single copyset.
- After a return to three voters the hot copysets kept six members. They are now formed again.

[Six voters in placement](six-voter-placement.md) has replaced `Policy`, and covers the places that still assumed three voters.
