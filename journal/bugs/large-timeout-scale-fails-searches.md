# A large `timeout_scale` failed default searches

**Found by** a trial of the search guide on one core, by a model.

**How it showed.** With `timeout_scale` 3 or more, a search of an idle ledger failed with `UNAVAILABLE` after its default deadline of 5 s.

**Cause.** A search waits until the log is sealed up to its timestamp. The interval of the rounds and the age of their bound were both multiplied by the scale,
so that took up to twice the scale in seconds, while the deadline stayed the same. Receipts waited as long.

**Fix.** The active sealer keeps its unscaled interval, which detects no failure. The bound's age is scaled up to 1.8 s. Standbys still use the scaled interval
to decide on a takeover, so they also wait long enough for a sealer of an earlier release.

**Rejected.** A young bound only while the ledger is idle: on a machine whose prewrites all take longer, no attempt would commit, and the ledger would stay idle.

**Cost.** With a scale above 2, an attempt whose prewrite takes over 1.8 s starts again, where it had 0.9 s times the scale.

**Test.** `TestDefaultSearchesSucceedWithALargeTimeoutScale`, which was an expected failure before.
