# A call that nginx reset was not repeated

**Found by** the independent client test, a model.

**How it showed.** Behind nginx that ends TLS, `kalden feed` exited 1 when one of two gateways was killed while it sent a page.

**Cause.** nginx resets a stream whose response headers it has forwarded. gRPC reports that as `INTERNAL`, which the client took for the gateway's answer.

**Fix.** A unary call treats a reset as `UNAVAILABLE`, as streams already did.

**Test.** `TestUnaryCallIsRepeatedAfterAProxyResetsIt`.
