# Holds expired ever later while clients created them at a high rate

**Found by** an independent test, a model, which once saw a hold expire 10.6 s late under overload.

**How it showed.** Plain overload did not repeat it: beside 150,000 offered transfers/s, holds were at most 0.9 s late. With 3,000 concurrent callers that created holds of 1 s for 15 s,
on four cores, another identity's holds were 15 to 18 s late, and with 20,000 callers 11 s. The documents say about 4 s.

**Cause.** The expirer had at most 1,024 transactions in flight and started 25,000 a second. Clients may have 131,072 postings in flight, so on a busy cluster they got the larger share.

**Fix.** Each expiry that commits over 1.5 s late raises both limits by one part in 1,024, up to 16-fold. One that is on time, or takes over a second, lowers them. In the same runs holds were then
at most 4.0 and 3.5 s late, and with 60,000 callers 4.1 s. Refusing new holds instead would let one hold that cannot expire stop all others.

**Test.** `TestExpiriesKeepUpWithHoldsOnASlowCluster`.

**Cost.** While holds are late, as after an outage, expiries take capacity from transfers. In those runs callers created 16,000 holds/s instead of 20,000 to 25,000, and 6,600 instead of 8,600 to 10,000.
A backlog beyond the cluster's capacity still takes its time.
