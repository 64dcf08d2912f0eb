# The Java client could not use a gateway that `init` had accepted

**Found by** the independent test that followed the manual, a model. With the address `bank_gateway:7401`, the Java client refused the cluster file with "must have the form https://host:port".

**Cause.** An underscore is not valid in a host name. `java.net.URI` gives no host for one, and neither grpc-java nor the JDK's check of certificates accepts it.

**Fix.** `kalden init` refuses it for a new gateway address, and the client's message names the cause. Existing topologies, replacements and restores keep theirs.
Making Java connect was rejected, because the client would need its own verification of host names.

**Cost.** A new cluster in a container stack needs an alias without an underscore for each gateway.

**Test.** `TestOnlyANewGatewayHostMayNotHaveAnUnderscore`.
