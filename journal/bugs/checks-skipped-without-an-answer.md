# Directory commands skipped their checks if the cluster did not answer

**Found by** a model that read the documentation. The independent operator test, a model, reproduced it.

**Symptom.** `rotate-ca reissue` and `init replace` of a running node succeeded with a warning, during an outage or after the credential `admin` had been rotated.

**Cause.** Any error of the first call was taken for a stopped cluster.

**Fix.** The commands fail unless `--unchecked` is given. Adding only gateways still continues: it cannot harm the cluster, which may have no gateway left.
A longer timeout would not help, because silence never shows that a cluster is stopped.

**Test.** The directory commands in `cmd/kalden/commands_test.go`.

**Cost.** Scripts that change the directory of a stopped cluster need the flag.
