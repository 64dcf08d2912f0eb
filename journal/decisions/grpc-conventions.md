# Standard gRPC tools and the OpenAPI document

## Failures that a retry policy can see

A transfer's result has status OK, so retry policies and proxies took `UNKNOWN` for a success.

| Option | Verdict |
|---|---|
| Always fail with a status | Existing clients read `outcome`, and would lose it. |
| A trailer with the outcome | gRPC's retry policies read only the status. |
| A second method | A proxy cannot select it without rewriting paths. |
| A request header, `kalden-retry-status` | Chosen. A client or its proxy sets it, and the gateway reads it only after a failure. |

The gateway uses a call's whole deadline for one attempt, so a policy retries only the failures that come sooner: overload, a shutdown, and ranges
that have been unavailable for a second. The first test gave its call 60 s, and took that long.

## Compression

Registering grpc-go's gzip compressor would also compress responses, which frees their reservation before the client has read them, and it covers
only one of the two servers. The gateway decompresses requests itself, reserving memory for each 16 KiB, and compresses nothing.

## Health and reflection without a credential

Their calls first reserved memory as one more identity, which may take three quarters of the budget. They are now charged to their connection,
like other unauthenticated input.

## OpenAPI

The generator cannot express that a message field is `null`, or that an outcome sets the HTTP status, so `api/internal/refineopenapi` adds both.
The document stays in version 2.0 for the clients that were generated from it. That version has no type for "string or number", so it lists only the
string form of 64-bit integers. The gateway also refused the document's own query parameters of `GET /v1/ranges:show`.
