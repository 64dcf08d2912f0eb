# A large backlog made the send window several seconds long

**Found by** the independent test of the connectors, a model. 16 callers of the Java client repeated the unfinished parts of 15,000 transfers each at 1 Mbit/s. The link stayed full, but they got few final outcomes.

**Cause.** The [window](client-expired-calls-were-uploaded.md) counted its second in ticks. Each tick scans the unfinished calls, so with 240,000 of them the ticks were several times late.
The window then held several seconds of bytes, and its calls expired in the transport. TypeScript and Go counted in the same way, so busy processors could do the same to them.

**Fix.** All three add the elapsed time of each tick, up to a quarter of the period. Without that limit, one pause of the process would look like a link that has carried nothing. Silence is still counted in ticks, where a longer count is the safe error.
In one run each, the callers then got 820 final outcomes a second in Java and 528 in TypeScript, of the 800 or so that the link carries.

**Cost.** None was measured. Ticks that are over 250 ms apart still lengthen the window.

**Tests.** `TestWindowHoldsASecondOfItemsDespiteLateTicks`, and a case of `TestWindowKeepsASlowLinkBusyAndItsQueueShort` for Go.
