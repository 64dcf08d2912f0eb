# Encoding the public API

## Problem

The budget is about 60 µs of CPU per transfer, and the headline workload adds two reads to each. A unary
gRPC call alone costs 60 µs or more, so transfers and reads both travel in batches on streams. What is left
per item is protobuf encoding, validation and hashing.

## Options

`go test ./api/kalden/v1 -bench Codec -cpu 2 -count 3 -benchtime 0.3s` encodes and decodes 100 transfers
with one posting each. The machine (32 vCPUs, AMD EPYC) was busy with other work, hence the spread.

| Codec | µs per transfer, three runs | Allocations per transfer |
|---|---|---|
| `google.golang.org/protobuf` | 1.10, 0.72, 1.07 | 8.1 |
| vtprotobuf (`marshal+unmarshal+size`) | 0.63, 0.61, 0.57 | 8.1 |

The gain is 0.1 to 0.5 µs, under 1% of the budget. Both codecs allocate the same messages and strings.
vtprotobuf's message pools and zero-copy strings would remove those allocations but were not tried: a
transaction can still read its request's strings after the handler has returned.

Requiring vtprotobuf v0.6.0 made `go get` downgrade gRPC from 1.85 to 1.65, because
gRPC requires a later untagged commit of it. `go.mod` and `generate.sh` pin that commit.

## Choice

vtprotobuf, through `kaldenv1.Codec`. It does not check UTF-8, which turns out to be useful: one malformed
`reference` fails its own item instead of the stream. In exchange, package `ledger` validates every string
and never echoes invalid bytes, which a standard client could not decode.

Validation, netting and both SHA-256 hashes run before the event loop, in 1.2 µs and one allocation per
transfer (`go test ./internal/domain/ledger -bench NewTransferCall`).

## Only the Ledger service has a generated codec

The codecs of the other five files were 17,000 generated lines. Encoding and decoding a page of 1,000 items, in µs, three runs on a busy machine:

| Page | Standard | Generated |
|---|---|---|
| Evidence leaves of 400 bytes | 427, 417, 438 | 739, 760, 649 |
| Audit entries | 397, 417, 438 | 256, 260, 266 |

The larger gain is 0.15 µs per entry, and an audit spends several microseconds on each. They were removed.
