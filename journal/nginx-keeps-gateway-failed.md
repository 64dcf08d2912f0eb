# nginx kept a restarted gateway marked as failed

**Found by** a CI run.

**Symptom.** In `TestLoadBalancersOfTheGuideStopNoTransfer`, 3,408 gRPC calls failed during a rolling restart, and nginx logged "no live upstreams".

**Cause.** nginx clears the failures of a server when a request to it ends. The first request to a restarted gateway was a stream, so it still counted as failed when the second gateway restarted. The restarts of the test were usually too short for nginx to notice.

**Fix.** The gRPC upstream of the guide sets `max_fails=0`. A new stream can now wait for the connect timeout of a dead server, which is 1 s.

**Test.** The same test, whose restarts now last at least 200 ms.
