# `rotate-ca drop` could not be repeated

**Found by** the independent durability test, a model.

**Symptom.** After a kill just before it printed the files to copy, the step was refused.

**Cause.** It deleted the only file that showed a rotation.

**Fix.** It renames the previous certificate instead, and accepts either name.

**Test.** The directory commands in `cmd/kalden/commands_test.go`.

**Cost.** One more public file in the operator directory.
