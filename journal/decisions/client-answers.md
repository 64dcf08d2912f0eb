# Answers that a client cannot misread

The ledger was right in each case below, and the client was still led to a wrong conclusion.

## Results

`REQUEST_KEY_REUSED` did not say that the key had been paid, and our own examples printed "not posted" for it.
The API said that `NOT_ATTEMPTED` moved no money. That holds for one delivery, but a client cannot know how often its
call was delivered: behind a proxy that retries, 13 of 471 such keys had committed. We had also counted `INVALID` as final,
although it describes a body and not a key. Results now carry `is_final`, `original_outcome`, `original_transfer_id`,
`identity` and `commit_time`.

`BenchmarkCommittedResult`, four alternating runs on a busy AMD EPYC virtual machine:

| Per committed result | Before | After |
|---|---|---|
| Gateway: build and encode | 146 to 164 ns, 1 allocation | 284 to 370 ns, 2 allocations |
| Client: decode | 171 to 206 ns, 2 allocations | 315 to 344 ns, 4 allocations |
| Size | 44 bytes | 88 bytes |

Together that is 0.3 µs of the 95 µs of CPU that a transfer costs. Two options were not built. `google.protobuf.Timestamp`
is 18 bytes shorter, but allocates more on both ends and is `null` in JSON when unset. Omitting both strings from streams
saves at most those 0.3 µs, and makes a result depend on the call that carried it.

## Numbers and times

The protobuf JSON mapping accepts any spelling of an integral value: `"25.00"`, `25.0` and `2.5e1` committed 25 minor
units, and the European `1.000` committed 1. The decoder has no option against it, so a pass with gjson checks each integer
field first, directed by the message's descriptor, which covers future fields too. It adds about 1 µs to the 5.3 µs of
decoding an item of an HTTP batch (`BenchmarkDecodeBatchOf1000`), and nothing to gRPC. A search of the bytes for
`"amount"` would be cheaper, but misses escaped names and matches inside a `reference`. Path parameters and flags had the
same kind of fault: both libraries read `010` as 8. We wrongly suspected `"1,000"` and a query parameter given under both
of its names; the libraries refuse those.

A timestamp in another unit is a valid time in 1970, at which the ledger is empty. Guessing the unit would turn a
client's bug into a feature, so values from 1,000 to below 10^18 are refused. The bound is that high because .NET's ticks are
about 6.4 × 10^17. Values below 1,000 stay valid for pollers that start at `last + 1`. A bare date is refused too: it names
neither a time zone nor an end of the day. A timestamp that a client rounded to a double cannot be detected.

## Identities

`credential create` took the credential's name as its identity, so the natural rotation from `payments-1` to
`payments-2` emptied the client's request keys, and its retries paid again.

| Option | Verdict |
|---|---|
| Request keys shared by all clients | One client could read or cancel another's keys, and stored digests include the identity. |
| A further flag for every new identity | It would catch every misspelling, but breaks each documented `create` command. |
| `rotate`, and a required `--identity` for a new identity that can post | Chosen. The command also says when an identity is new, and refuses one that differs from a known one only in case or separators. |

A backup stores each credential's name, identity, roles and kind, and a restore issues new secrets. Storing the digests
would spare operators the distribution, but would revive a token that was revoked after the last round, and
let whoever can write to the backup insert a credential.

## The log cursor

`/v1/records` served sealed records before the attached backup had them, so a restore gave their indexes to other records,
which a consumer then skipped. It now ends at the released checkpoint, as receipts do. That is not enough without an
attached backup, so a position must also identify its history.

| Cursor | Verdict |
|---|---|
| Index and cluster ID | Every restore would invalidate every cursor, also the right ones. |
| Index and the hash of the preceding leaf | One row read, but it relies on forks never sharing a leaf. |
| Tree size and root hash | Chosen: valid in exactly the logs with that prefix. A page costs one more read of journal items, up to 255 more leaves if it starts inside a bundle, and one hash per leaf and inner node. |

A page includes the tree before it, so the cursor after any of its records needs no further read.

## Terminals

Quoting each value where it is printed had already been tried, and had missed errors, echoed keys and JSON, whose encoders
leave C1 and bidirectional controls as they are. One writer now escapes all output of the binary, as `\uXXXX`, which keeps
JSON the same value. Refusing such references instead would not help with those that the ledger already holds.
