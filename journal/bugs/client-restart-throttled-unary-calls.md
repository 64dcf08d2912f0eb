# A gateway's restart throttled the clients' unary calls

**Found by** the independent client test, a model. It was a regression of [the fix for bursts](client-unary-burst.md). Behind HAProxy, graceful restarts failed up to 3,853 of 14,000 searches, in all three clients.

**Cause.** Every end of a stream with over 64 unary calls in flight cut their limit to 64. 400 searches a second need over 400, because each waits for the index.

**Fix.** Only silence reduces the limit, and only within 3 s of the stream's opening or under a reduced limit. A repeated burst always meets a new stream, whereas a pause of a gateway usually meets an old one.
Reducing at every silence was rejected, because a paused gateway would throttle as the restart did.

On busy cores, Java then still failed up to 100 searches in two of six runs. While the indexer changed gateways, the searches exceeded the full limit, and retries waited behind newer calls. Retries now go first.

**Cost.** A burst on an old stream is cancelled once more before the limit drops. A second pause within 3 s of the recovery from a first still reduces it.

**Tests.** `TestRestartOrPauseOfAGatewayKeepsTheLimitOfUnaryCalls` and `TestRetryGoesBeforeWaitingCalls`, for all three clients.
