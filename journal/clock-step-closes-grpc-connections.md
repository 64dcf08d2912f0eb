# A backward step of a gateway's wall clock closes its gRPC connections

**Found by** the independent history check, a model.

**How it showed.** Within 50 s of a step of 120 s, the gateway closed each connection to `grpc_listen_address` once. Calls in flight ended `UNAVAILABLE`, and a retry settled them.

**Cause.** The keepalive of grpc-go v1.85.0 compares wall-clock times, so after the step no read counts as activity.

**Open.** No fix was tried. Without the keepalive, the calls of a vanished client would keep their memory. The script `clock-step-closes-grpc-connections` shows it.
