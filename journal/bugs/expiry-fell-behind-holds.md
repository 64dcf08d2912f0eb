# Holds expired ever later while clients created them at a high rate

**Found by** an independent test, a model, which once saw a hold expire 10.6 s late under overload.

**How it showed.** Plain overload did not repeat it: beside 150,000 offered transfers/s, holds were at most 0.9 s late. With 3,000 concurrent callers that created holds of 1 s for 15 s,
on four cores, another identity's holds were 15 to 18 s late, and with 20,000 callers 11 s. The documents say about 4 s.

**Cause.** The expirer had at most 1,024 transactions in flight and started 25,000 a second. Clients may have 131,072 postings in flight, so on a busy cluster they got the larger share.

**Fix.** Each expiry that commits over 1.5 s late raises both limits by one part in 1,024, up to 16-fold. One that is on time, or takes over a second, lowers them. In the same runs holds were then
at most 4.0 and 3.5 s late, and with 60,000 callers 4.1 s. Refusing new holds instead would let one hold that cannot expire stop all others.

**That fix did harm**, as an independent review, a model, found. With 300,000 holds due together on three cores, the raised limits made the gateway refuse 15 to 62% of 6,000 transfers/s, which had all committed before.
The limits now rise by at most four expiries for each new hold that the gateway has in flight, so only the creation of holds gives expiries more of the cluster. In two runs of the review's case every transfer committed, within 273 ms.
A lower latency threshold would not do: under the load that needs the higher limits, every transaction is slow.

**Test.** `TestExpiriesKeepUpWithHoldsOnASlowCluster`, `TestBacklogAloneRaisesNoLimitOfExpiries`.

**Cost.** While holds are late, their creation is slower: 16,000 a second instead of 20,000 to 25,000.

**Open.** With the bound, holds were at most 5.2 s late with 3,000 callers, but again 10 s with 20,000, in one run each. A backlog without new holds, or of holds from other gateways only, is as late as before:
`TestKnownBugBacklogOfHoldsExpiresLate`. Expiries would need their own share in admission control.
