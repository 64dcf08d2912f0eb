# `clock step` used wall clocks from before their correction

**Found by** the independent transaction test, a model.

**How it showed.** Within a second after the nodes' clocks were corrected by 100 s, the command succeeded and moved timestamps 100 s ahead, for good.

**Cause.** The leader used its cached samples of the voters' clocks, up to 2.5 s old.

**Fix.** The command starts a round of probes, and uses only the answers to probes sent after it arrived.

**Test.** `TestStepUsesWallClocksThatWereJustCorrected`.

**Cost.** One round trip per command; a second before a refusal if a voter is silent.
