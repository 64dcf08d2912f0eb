# A server that was replaced during the upgrade takes its name back (open)

**Found by** the last independent test of the membership fixes, a model.

**Symptom.** The lost server ran again, took the name while its replacement restarted, and the replacement deleted its replicas. No transfer was lost.

**Cause.** `init replace` writes no `server_generation` while a process has the previous release, and counts the lost server as one.

**Fix.** None yet.

**Test.** The expected failure `TestKnownBugs/server-replaced-in-upgrade-takes-name-back`.
