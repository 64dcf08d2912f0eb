# The Go client never left a hung gateway behind nginx

**Found by** the independent client test, a model.

**How it showed.** With nginx ending TLS and one of two gateways paused, every transfer of half of the clients ended `UNKNOWN`, without end.

**Cause.** The client ended a silent stream only if a stream to another URL responded. nginx answers the keepalive pings itself.

**Fix.** Any stream that is silent for 2 s is reopened. So is one whose first heartbeat takes that long, because nginx can give it an idle connection to the same gateway.

**Test.** `TestSilentStreamToAnOnlyAddressIsReopened`.

**Cost.** If a client's only gateway pauses for over 2 s, its calls in flight are sent again. Admin calls stay.
