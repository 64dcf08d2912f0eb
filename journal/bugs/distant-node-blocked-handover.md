# A distant node kept a far slower one from handing over

- **Found by:** an independent review, a model, with one of three nodes a few milliseconds away.
- **How it showed:** that node was degraded for good. A peer with log writes of 60 ms never handed over, and a starved one only after the distant node's hold time.
- **Cause:** only a minority may be degraded, and the first node to be degraded kept that state, however small its fault.
- **Fix:** a blocked node sends its round trip, log write time and loss as one duration. A node with a delay of its own gives way if that is twice its own, and 5 ms more. It returns once the peer has recovered.
- **Test:** `TestDistantNodeLetsAStarvedPeerHandOver`, `TestDistantNodeLetsAPeerWithASlowDiskHandOver`.
- **Cost:** a few optional bytes in a blocked node's probes. A node of an earlier release neither asks nor gives way.
