# nginx kept sending calls to a gateway that hung

**Found by** the independent client test, a model.

**How it showed.** For 11 s after a gateway was paused, half of the unary calls and some transfers timed out.

**Cause.** nginx notices a hung gateway only in a handshake, and had up to 64 idle connections to it. Each took one call.

**Fix.** The guide's configuration closes an idle connection after 1 s.

**Test.** `TestLoadBalancersDropIdleConnectionsToAHungGateway`.

**Cost.** A call after an idle second needs a handshake. The calls of the hang's first second still wait for their deadline; only HAProxy promises more.
