# A checksum round took the index of a round that had timed out

- **Found by:** an independent review, a model.
- **How it showed:** only in a test. A round timed out before the leader had applied its entry. The next round then got no digest, so an audit or a snapshot waited for another timeout, of at least 30 s.
- **Cause:** a round kept the index of the first own checksum entry that the leader applied. Its real entry followed, and ended all scans for that index.
- **No wrong verdict was possible:** each report names its index, and a round accepts only one index.
- **Fix:** a round starts over at each own checksum entry.
- **Test:** `TestChecksumRoundCompletesAfterEntryOfTimedOutRound`.
