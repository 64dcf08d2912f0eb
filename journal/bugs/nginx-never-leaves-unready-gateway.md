# nginx that ends TLS never left a gateway that was not ready

**Found by** the independent client test, a model.

**How it showed.** After one gateway lost its links to the nodes, half of the HTTP transfers failed, and so did every call of the Go clients whose streams were there.

**Cause.** The guide's `proxy_next_upstream` lacked `http_503`. The Go client ended a stream only if it knew of a better gateway, which it never does with one URL.

**Fix.** nginx repeats a 503 on the next gateway. The client closes its side of a stream to its only URL after 1 s in which the gateway was not ready and finished no call. Cancelling it would have made the calls in flight `UNKNOWN`.

**Test.** `TestStreamToAnOnlyAddressIsReopenedWhileItsGatewayIsNotReady`.

**Cost.** Behind this nginx, an HTTP call that needs a dead range is tried on each gateway.

The first version also cancelled unary calls each second, so `range recover` through a single gateway never ended; a developer found that within minutes. A review by another model found that a closed stream made later calls wait for the oldest one in flight. Any call in flight now keeps its stream (`TestStreamToAnOnlyAddressStaysOpenForACallInFlight`).

**Busy clients, and two load balancers.** A later independent client test, a model, showed that a client's own retries always kept a call in flight at 200 transfers/s and a round trip of 20 ms, and that a client
with two nginx addresses never reopened a stream. A stream now holds back new calls for up to 0.5 s, and is reopened whenever no gateway is ready. In an outage of the cluster, that can delay a call by those 0.5 s.
`TestBusyStreamToAnOnlyAddressIsReopenedWhileItsGatewayIsNotReady` and `TestStreamsToSeveralAddressesAreReopenedOnlyWhileNoGatewayIsReady` fail without this.
