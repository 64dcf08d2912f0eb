# A delayed call of the backup started a restored ledger ahead

**How it showed.** With the writer's last two calls delayed by 14 s, the restored ledger started 13 s ahead of true time. The promise is 10 s.

**Cause.** The writer reads its clock and then asks for a timestamp, so a delay looks like a lead of the ledger. A restore accepted an unconfirmed lead of up to a minute.

**Options.**

- Reading the clock after the call would hide a real lead by the delay of the response, and the new cluster could then repeat timestamps.
- Lowering the limit to 5 s fixes the script. Alone it is not enough: a real lead of 4 s counts as the confirmation of any larger one.
- The manifest can also store the duration of the call, which bounds the error.

**Fix.** The last two. Either needs `--start-time` above 5 s (`TestUnconfirmedLeadNeedsAStartTime`). The duration is rounded to seconds, so an ordinary manifest omits it;
in nanoseconds it failed `TestManifestStaysSmall`.

**Cost.** A writer whose clock is over 5 s slow now makes a restore ask for `--start-time`.
