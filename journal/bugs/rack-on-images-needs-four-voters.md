# A rack on old images needs all four other voters

**Found by** the independent test of replication and placement, a model. One rack of six voters returned on old images while a node of another rack was dead, and transfers did not resume.
The manual said that the range "needs three of its four other voters".

**Cause.** The sentence was wrong. Three trusted answers suffice for a [partial round](../decisions/six-voter-rules.md), but the peers usually prove the images old, and both stores retire.

**Why the sentence cannot hold.** The range then has three of its six voters. Every entry needs four, also the membership change that would replace a retired store.

- With a quorum of three, two disjoint sets of voters could each commit, because the others cannot tell a dead node from one that is cut off, nor does that node know of the retirements.
- An empty store cannot vote as its predecessor. It has forgotten all votes, acknowledgements and descriptors.

A store that is proven old could instead stay, and rejoin as an untrusted one. That is no contradiction, but another design: a leader never resends what it counts as acknowledged,
and the rules of three and five voters rely on the retirement. It was not tried.

**Fix.** The manual now says that four voters are needed once the images are detected. Nothing is lost meanwhile: the dead node may return, and `kalden range recover` handles a range without a majority.
No code has changed, so no test was added.
