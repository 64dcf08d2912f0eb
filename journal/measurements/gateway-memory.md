# Bounding a gateway's memory

## Problem

The gateway counted a request by its encoded size, after decoding it, and checked the role after that too. Any
credential could therefore make it allocate gigabytes. Results were not counted in bytes at all, and a stream
message of 1,024 evidence results could reach 40 MB, which a client with gRPC's default limit cannot receive.

## Design

One budget of 512 MiB. A call reserves from it before each step that allocates: receiving (by the announced length),
decoding (by a count of the encoding's values), executing (by the largest possible result) and sending (by the encoded size).

| Question | Rejected | Chosen |
|---|---|---|
| The share of an identity | A fixed quota: two or four identities fill the budget, and a small quota refuses the largest valid batch, which reserves about 350 MiB. | At most three times the free memory. Some always remains for an identity that holds little. |
| Without memory | Waiting: calls that hold their frames and wait for memory to decode them deadlock. | Refusing. Items of a stream are refused 16 MiB early, so that the stream can still receive and answer. |
| Where to count gRPC requests | An interceptor or the codec: gRPC has buffered the whole message by then, 2 GiB for 64 calls. A request limit of 4 MiB breaks documented batches. | Reading the length prefix from gRPC's transport stream. Its methods are exported but are not a documented interface; every gRPC test fails if they change. |
| Unread unary responses | Releasing when the handler returns: gRPC keeps the response until the client reads. | Releasing when gRPC frees the buffer or the connection closes. |
| Unread stream results | Fewer than the documented 262,144: a client that sends everything before it reads would hang. | Encoding them at once, and starting large reads only while the backlog is below 64 MiB. |
| 10,000 long errors in one batch | Failing the call, which hides the outcomes of its other items. | Shortening the explanations equally. |

Unauthenticated connections have no identity, so they share 64 MiB of their own. A lower limit on their number would have closed
handshakes when all clients reconnect; closing the one that holds the most closes none of those.

## Results

Peak resident memory in MiB, from `BenchmarkPeakMemory`, with one identity, on a shared 32-vCPU machine. One run each.

| Case | Calls | Before | After |
|---|---|---|---|
| 32 MiB of empty items, gRPC | 1; 4 | 2,533; 5,863 | 115; 309 |
| The same in JSON | 1; 4 | 1,808; 3,747 | 80; 114 |
| 32 MiB of empty postings, JSON | 1 | 1,738 | 80 |
| One string of 32 MiB, gRPC; JSON | 64 | 4,998; 4,123 | 487; 397 |
| 10,000 valid transfers of 128 postings | 1; 8 | 619; 3,794 | 630; 922 |
| Streams of unread accounts | 1; 32 | 281; 3,329 | 272; 609 |
| Streams of unread statements | 1; 32 | 201; 886 | 287; 491 |
| Unread responses of 10,000 balances | 2,000 | 1,168 | 502 |

Gateway CPU per transfer in µs. Alternating runs varied from 26 to 42 with the machine's other load, so each pair ran at the same time.

| Workload | Before | After |
|---|---|---|
| `peak`, 25,000/s | 38.9, 38.9, 44.6, 46.1 | 38.9, 39.3, 44.7, 46.5 |
| `mixed`, 10,000/s | 116.3 | 119.4 |
| `mixed`, 120,000/s offered; goodput 35,005/s before and 35,194/s after | 43.4 | 44.4 |

## Wrong guesses

- A limit of 64 MiB alone seemed enough for unread results. It let one stream run about two million small reads, which filled
  the admission queue: 531 MiB, against 281 before. The limit on their count had to stay.
- Garbage seemed to be most of the peaks. Lowering the collector's target from 200% to 50%, with a larger ballast, took
  531 to 412 MiB, and the cases near 900 MiB down by only 7 to 10%. It raised one stream of unread statements from 254 to 286.
