# An export reported all records despite a lost file

**Found by** the independent test of the manual, a model.

**How it showed.** After the deletion of an earlier bundle, `evidence export` said that the directory "now holds all" records, and `verify` failed.

**Cause.** An export read only the right edge of the existing tree.

**Fix.** The command checks every earlier bundle against the checkpoint, and replaces a lost or damaged one by records that the checkpoint covers. A lost hash tile above level 0 is an error that names the remedy.
`--new-only` omits the check, and its output says so. An `--output` that resembles a URL is refused, as a backup's location is.

**Test.** `TestExportRepairsEarlierFiles`.

**Cost.** Each run reads and hashes the whole directory, unless it has `--new-only`.
