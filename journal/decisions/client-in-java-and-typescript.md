# Clients in Java and TypeScript

**Problem.** Only Go had a client. A Java prototype over plain HTTP reached 2,800 transfers/s, and one over the gRPC stream 25,500/s.

**Decision.** Both clients implement the [contract](../../docs/reference/client-contract.md) with the same three parts: a dispatcher per kind of stream, a stream per gateway, and a protocol.
They omit the Go client's estimates of bandwidth, which are most of its code. One thread owns all state, so neither needs locks around a call.

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Methods | One generic entry. A request becomes an item of a stream if the item has a field for it, so a new call needs no client code. | A written method per call and language |
| Generated code | Generated by each build | Committing it, which needs one more check for staleness |
| TypeScript messages | `ts-proto`, which generates its encoders and checks the range of a `bigint` | Libraries that encode by reflection |
| Conformance | The scenarios are written once in Go, and a driver of 30 lines relays encoded calls | A suite per language |

| 500,000 transfers, 4,000 concurrent, three nodes on a busy 32-vCPU machine | Transfers/s |
|---|---|
| Java | 130,906; 149,806; 148,962 |
| TypeScript | 74,021; 56,031; 55,288 |

## What failed

- Debian's Netty refuses ALPN with the JDK's TLS, so the Debian build adds `netty-tcnative`. No build against Maven Central has been run.
- grpc-java ends a unary call on a killed gateway with `UNKNOWN: channel closed`, which the first version did not retry. The conformance suite found that.
- An npm dependency contains a Go package, which `go vet ./...` picked up. `go.mod` now ignores `node_modules`.

Not tested: the two clients behind nginx or HAProxy, on slow links, and the exhaustion of the retry budget.
