# The test of sites forbade a leader that Raft requires

**Found by** CI, after the indexer had changed the run of `TestSiteOrTwoNodesFail/first_site_killed`.

**How it showed.** The least preferred site won 2 of 18 elections, where the test allowed none.

**Cause.** The killed leaders' last entry had reached only that site. With four of six voters left, a candidate needs all four votes, so no other voter could win.

**Change.** The test counts those ranges one round trip after the failure, and allows exactly as many elections. That count is 0 to 3 of 18.

**Not explained.** In 2 of 20 seeds the third site wins one further election; seed 0, which CI runs, is not among them. The earlier assertion failed in 4 of 20 seeds, and in 1 of 20 without the indexer.
A comparison with the shortest remaining log explained neither. That is now the expected failure `TestKnownBugLeastPreferredSiteWinsAnElection`. Placement moves such a leader afterwards, and no transfer took over a second.

**Explained for one seed.** A trace of the votes shows that the first site died while one of its voters was campaigning for a handover. The survivors thus had no leader to forget, and used the random backoff, which ignores the order of the sites.
Letting a preferred voter answer an early candidate with a campaign of its own changed nothing, and was removed. A backoff by site would make this rarer, but cannot exclude it without delaying every such election.

**Staging.** After later changes, none of the expected failure's 30 seeds showed the bug. It now kills the first site during a handover of its leaders, and then 8 of 8 seeds show it, with 6 to 14 further elections.
