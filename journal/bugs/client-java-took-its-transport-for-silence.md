# The Java client took the delay of its own transport for silence

**Found by** `TestLargeBatchIsBulkWorkInFewMessages`, whose Java run failed now and then on busy cores because the batch was sent twice.

**How it showed.** With eight copies on three cores, 9 of 16 runs failed. Each time the stream had ended with "no response" while the mock had never paused for 120 ms. In all nine thread dumps, Netty's thread was still reading or writing.

**Cause.** The client counts silence in ticks of its own thread, so that a pause of the process is no silence. But responses arrive through Netty's thread, which in a new JVM needs far more CPU time than a tick.

**Fix.** Halfway to the timeout and just before it, the count waits until that thread has done its earlier work. gRPC has no method for this, but it ends a cancelled call on that thread without waiting for the network.
Then 24 of 24 runs passed. The test is unchanged.

**Cost.** Two cancelled health checks for each silence.

**Test.** `TestJavaTakesNoDelayOfItsTransportThreadForSilence` blocks that thread.
