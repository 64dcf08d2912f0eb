# An earlier export gave the salts of all later proofs

**Found by.** The review of the documents' promises, a model.

**How it showed.** The salt of an entry that was posted after an export could be computed from a record in that export. Its holder could thus test guesses about
the hidden entries and accounts of any later statement proof.

**Cause.** One state secret salted every root, and `verify` needs it, so it is in every export and backup.

**Fix.** Each root begins with a new, numbered secret, whose commit timestamp is the cutoff. It salts the root's accounts, and the entries since the previous secret. The log has those
entries before the secret. Roots stay incremental, because an entry keeps its salt. The records have the same fields as before, so earlier releases still verify the proofs.

The equality of cutoff and commit timestamp tells a verifier which rule a root follows. It also means that the release of the cutoff covers the secret, for a restore and for a recovery.

| Rejected | Fault |
|---|---|
| Deriving an entry's salt from the salt of its record | A counterparty with the receipt could test guesses about the balance after that entry. |
| Keeping the old salts of entries from before the upgrade | It saves a rebuild, but leaves the entries between an export and the upgrade open to that export's holder. |
| A version in the root's record | Earlier releases would reject every new proof. |

**Tests.** `TestEarlierExportRevealsNoLaterSalt`, `TestUpgradeReplacesTheSaltsOfEarlierEntries`, `TestRootsOfNumberedSecretsFollowThoseOfAnEarlierRelease`, `TestFalseStateRootsFail`.

**Cost.** One record per root, and its work starts about a second later. The first such root reads the whole ledger. A starting gateway reads all secrets, in about four round trips each, and needs their request ranges for that.
`verify` makes one more pass if a log has both kinds of root, and that of an earlier release rejects a log with a numbered secret. Proofs against older roots remain open to guesses.
