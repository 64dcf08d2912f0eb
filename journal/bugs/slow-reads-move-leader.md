# Slow reads move the leader without end

- **Found by:** a chaos run with the race detector; [overload.md](../decisions/overload.md) left it open.
- **How it showed:** from 2 ms a read, a round of 256 reads counted as hung. The leader was handed over, the reads followed it, and calls timed out.
- **Cause:** the limit on the reads of a round could grow, but not fall below 256.
- **Fix:** a full round of over 200 ms lowers the limit to what takes 100 ms. It doubles again after each short round, and if the round has not become shorter in proportion.
  The first version lacked both conditions, and [starved repairs](slow-rounds-starve-repair.md).
- **Test:** `TestVerySlowReadsMoveLeaderOnlyUntilRoundsAreShort`.
- **Cost:** none while reads are fast. Each replica's first slow round can still cause one handover.
