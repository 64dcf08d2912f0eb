# nginx kept a restarted gateway marked as failed

**Found by** a CI run.

**Symptom.** In `TestLoadBalancersOfTheGuideStopNoTransfer`, 3,408 gRPC calls failed during a rolling restart, and nginx logged "no live upstreams".

**Cause.** nginx clears the failures of a server when a request to it ends. The first request to a restarted gateway was a stream, so it still counted as failed when the second gateway restarted. The restarts of the test were usually too short for nginx to notice.

**Fix.** The gRPC upstream of the guide sets `max_fails=0`. A new stream can now wait for the connect timeout of a dead server, which is 1 s.

**Test.** The same test, whose restarts now last at least 200 ms.

**Long calls.** The independent client test, a model, then showed that calls which wait for over 60 s, such as receipts while the backup is stopped, made nginx mark both gateways as failed: every HTTP call got 502 for 10 s.
Longer read timeouts fixed that case, but two redirects of a 5,000-byte URL, which need no credential, had the same effect. Both upstreams now have `max_fails=0`.
`TestLoadBalancersOfTheGuideStopNoTransfer` sends such URLs.
