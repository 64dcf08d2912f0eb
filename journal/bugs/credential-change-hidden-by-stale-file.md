# A change of the credentials could miss its record

**Found by** the independent test of uploads and administrative records, a model, by reading the code.

**How it showed.** A revoked credential returned with an old image of the gateway's directory, and the log still ended with its removal. A failed write of `recorded-credentials.json` had the same effect.
A change that was loaded after SIGTERM, while the API still admitted calls, had no record if it was undone before the next start.

**Cause.** The gateway took that file for the state of the log, and stopped recording when its drain began.

**Fix.** Once it is ready, a gateway reads its own records from the log and records each name that differs from them. It repeats that every 30 s: the independent test of the evidence, a model,
showed that a node's copy of an earlier removal can commit after the first comparison. It repeats a failed write of the file every second. It records until the drain has ended, and then once more.

A change still took effect before its record was saved, which is [another bug](credential-used-before-its-record.md).

**Cost.** Each start reads all administrative actions in the background, and each later comparison takes about 100 lookups. A restored or replaced gateway records the credentials that differ from the last records under its name. A hung disk delays a stop by up to 5 s.

**Tests.** `TestStaleDigestFileHidesNoChange`, `TestLateRecordOfAnEarlierProcessIsCorrected`, `TestFailedSaveOfTheDigestsIsRepeated`, `TestVersionThatPrecedesTheStopIsRecorded` and the script `old-gateway-image-records-credential`.
