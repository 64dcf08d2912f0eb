# One server with two host names counted as two clocks

**Found by** a model that reviewed the clock witnesses, by reading.

**How it showed.** In the simulation, all processes restarted. Two voters were an hour ahead, and the only gateway ran on the server of one, under another host name. It counted as a
witness for their time and outweighed a node that was right, so records were misdated. Conversely, one wrong server with two addresses kept the ledger from starting.

**Cause.** A machine was identified only by the host of an address.

**Fix.** Each clock reading also carries the `machine` setting and the kernel's boot ID. Processes that share any of the three count once. `machine` alone would not do:
gateways have no such field, the previous release refuses unknown ones, and the default must be right. On loopback the boot ID is omitted, as the host is, so that local clusters can test witnesses.

**Test.** `TestGatewayOnTheServerOfAWrongVoterIsNoWitness`, `TestOneWrongServerWithTwoAddressesDoesNotStopTheLedger`.

**Cost.** About 55 bytes per answer to a clock probe, from cluster version 4 on.
