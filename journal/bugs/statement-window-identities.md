# One identity's statement pages failed those of all others

**Found by** a reading of the journal by a model.

**How it showed.** In a simulation, a page failed as `UNAVAILABLE` behind 1,024 pages of another identity.

**Cause.** All pages waited for the window of record reads in one queue, with one limit.

**Fix.** Each identity has a queue and a limit, and they take turns. The window adds no capacity: an identity that asks for more than the tail serves still has its own pages refused.

**Test.** `TestBacklogOfPagesRefusesNoOtherIdentity`.

**Cost.** A map update per page.

## Pages of proofs

**Found by** the independent test of the clients, a model, as a lead. The pages of proofs use the same window, but named no identity, so all shared one queue. They now
name it: `TestBacklogOfProofPagesRefusesNoOtherIdentity`.
