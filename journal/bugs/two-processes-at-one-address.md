# A resumed server competed with its replacement

**Found by** the independent scale test, a model.

**Symptom.** A frozen server was replaced under the same host name, and resumed. Every peer saw the node restart ten times a second, without end.
After one permitted stop, another node won up to 2,900 elections in 20 s, and in some runs nothing committed.

**Cause.** The transport knew a peer only by the address in its certificate. The newest connection sent, and all of them delivered frames.

**Fix.** From wire version 4 the handshake carries a random process ID. If an inbound connection has another ID than the open one, the node dials
the address. Unless that fails or the newcomer answers, it refuses the connection with a header that makes the other process exit.
Otherwise it closes the earlier connections.

**Rejected.**

- A node that dials its own address now and then. A host often resolves its own name to itself.
- Comparing certificates. A moved directory has the same one, and a renewal changes that of an intact node.

**Test.** `TestProcessAtTheAddressPrevailsOverDuplicate`.

**Cost.** One more one-way trip per connection. A node that restarts while a peer still holds its dead connection waits for one more handshake.
