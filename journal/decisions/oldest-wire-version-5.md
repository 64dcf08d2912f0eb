# Only d6ad2008 runs beside this release

## Problem

35 gates in 30 files chose between the operations of cluster version 4 and 5. Every redesign of the commit path, the reads and placement would have
had to keep both, and add a third for version 6. One constant, `versions.Extensions`, also stood for all features of a version, so nobody could tell which code a gate protected.

## Decision

`Oldest` is 5 and `Latest` is 6, and each feature of version 6 has its own gate in `internal/network/versions/gates.go`. Older releases upgrade after a full stop.

| Option | Verdict |
|---|---|
| Open every storage format directly | Chosen. The migrations, the archive repair and the decoders of old Raft entries stay. |
| Require a pass through d6ad2008 | It would delete about 2,500 more lines. But the marker `format-4` does not prove that pass, and a bug of that release's repair could no longer be fixed. |

After a full stop, placement's stored version can be below 5 until its first check-in, while all processes already originate the operations of version 5. That is safe:
no process of version 4 can connect, and `Apply` never reads the tracker. The one `Apply` that reads the stored version, for server generations, keeps its comparison.

## Telling b2df62df from d6ad2008

Both send the hello 5, 4. These were the candidates:

| Evidence | Verdict |
|---|---|
| The attribute `release` | It is `(devel)` in a build without Git data. |
| `RecoveryAnswer.Creation` | It needs no leader, but a node answers that query only for a gateway. |
| A frame that only d6ad2008 answers | Silence proves nothing. |
| The node's own anchor | It says nothing about the peers. |
| The attribute `clips_masks` in placement | Chosen. Each node of d6ad2008 sets it. |

A starting process lists the processes over a temporary network, before it changes a file. A stored description can be that of a stopped process, so the
refusal also needs a hello of version 5 from that node's address. Without that, the nodes of a full stop would refuse each other.

If placement does not answer, the process starts. A refusal would keep a cluster of d6ad2008 down for good if two of its three nodes reboot after the package was installed.
That wait prolongs such an outage by 2 s, once per node: `node-dies-during-upgrade` served again after 3.2 and 3.3 s.
No attribute distinguishes a gateway of b2df62df. Both gaps are in the [manual](../../docs/operations/upgrade.md#processes-that-cannot-run-together).

## What went wrong

- Raising the storage format alone would have hidden damage. A directory got the file `origin-upgraded`, which means that b2df62df never opened it, whenever the current marker was absent.
  With `format-5`, that is every directory of b2df62df, and the archive repair would have become a review that trusts the key indexes. `TestUpgradeFromFormat4KeepsTheOrigin` covers it.
- Two tests had run below cluster version 5 without saying so. `TestNewLeaderDoesNotMistakeSilenceForFailure` expected a new placement leader to forget an outage, and
  `TestNoPeriodIsPurgedAfterTheArchiveHasLostAnEarlierOne` lost its first period through the unconfirmed purge of version 4. Both now stage their case with the present operations.
