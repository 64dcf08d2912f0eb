# A server that was replaced during the upgrade took its name back

**Found by** the last independent test of the membership fixes, a model.

**Symptom.** The lost server ran again, took the name while its replacement restarted, and the replacement deleted its replicas. No transfer was lost.

**Cause.** `init replace` wrote no `server_generation` while a process had the previous release, and counted the lost server as one.

**Fix.** The generation always rises, and is in a file of its own, which the previous release ignores. With equal generations, placement also refuses a
superseded store at another address than the registered one. That covers replacements by the previous release, and the time before cluster version 4.

**Tests.** `TestFixedBugs/server-replaced-in-upgrade-takes-name-back`, `TestSupersededStoreAtAnotherAddressNeedsAHigherServerGeneration`.

**Cost.** An operator who goes back to a replaced server must raise its generation. While a node of the previous release leads placement, it refuses neither.
