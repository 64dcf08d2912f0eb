# Wire version 4 is the oldest

**Problem.** Running beside `0ed8e51` took 25 version checks, and their fallbacks were weaker than the promises. They were also reachable without any old process: a new cluster had
version 0 until every node had checked in, so one early death kept the shared secret of state roots and the unconditional imports.

## What stays

Placement's `Apply` still compares the stored version with 4. A log of `0ed8e51` can be replayed by one replica after another has flushed the same entries, and both must write equal rows.
Roots with the unnumbered secret are still served and finished, but none is begun. `Head.AnnouncedFrom` stays, because a head of the old release can be the newest.

## The version of a new cluster

| Option | Verdict |
|---|---|
| Treat a node without a description as up to date | It may be a server with the previous binary that has not started yet. |
| `init` writes `cluster-state.json` | Placement would have a lower version than its members, and a gateway takes that file for proof of a predecessor. |
| An initial state of placement in the manifest (chosen) | All replicas start equal, and creation and both restores already share `PlanBootstrap`. |

## Refusing a rolling upgrade from version 3

Refused connections are not enough: by then the node has written `format-4`, and can neither join nor go back. The saved version cannot tell a rolling upgrade from a stop of the whole cluster,
and `0ed8e51` shares its storage format with `9867983`. A flag for the full stop would break the start of old directories by an unchanged unit file. So a process whose saved version is below 4
exchanges a hello with its seeds first. Silent seeds count as stopped. If they were only cut off, the cost is one node that stays out until the others are upgraded.

The first probe cancelled the other handshakes once one seed had answered, and those nodes logged a warning. Two upgrade scripts then failed, rightly: they replaced a binary of `9867983`
within the 2 s before its cluster had reached version 4. They now wait for that.
