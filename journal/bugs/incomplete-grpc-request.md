# An incomplete gRPC request never ended

**Found by** the independent client test, a model.

**How it showed.** A unary call that announced 30 MiB and sent 100 bytes held 60 MiB of its identity's memory without end.

**Cause.** Only net/http has a read timeout; connections that carry only gRPC had none.

**Fix.** A timer cancels the call's context if its request is incomplete after 30 s.

**Test.** `TestIncompleteGRPCRequestEnds`.

**Cost.** A context and a timer per unary gRPC call, transfers included. Items of streams have neither.
