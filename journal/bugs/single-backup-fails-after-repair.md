# `backup run --once` exited with 1 after a successful repair

**Found by** a model, as an unproven lead.

**How it showed.** The command stored a missing partial hash tile again, and then failed with "no such file or directory".

**Cause.** The round repaired the tile but left the export to the next round, which `--once` does not start after an error.

**Fix.** The round repeats the export after the repair.

**Test.** `TestRunOnceSucceedsAfterRepairingAPartialTile`.

**Cost.** None.
