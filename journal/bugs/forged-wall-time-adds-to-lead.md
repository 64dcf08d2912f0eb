# A forged wall time added a day to the lead of a ledger

**Found by.** The independent test of the listed bugs, a model.

**How it showed.** With `clock.wall_time` set back by 23 hours, a ledger that led by 90 s was restored 82,892 s ahead, and its holds expired.

**Cause.** Once the attestation showed any lead, `checkStartTime` accepted a sample of any age up to a day. That age adds to the start.

**Fix.** The sample is attested, and a lead from an unattested one needs `--start-time`. The writer still chooses the wall time, so the sample's age must also be at most the lead that the
signed timestamp proves. The role `backup` can thus at most double a real lead.

**Not changed.** A backup without any attestation, of wire version 3 or with `--allow-unattested`, is trusted as before, in its refusals too.

**Cost.** More restores of a ledger that leads by over 5 s need `--start-time`.

**Test.** `TestForgedWallTimeDoesNotAddToTheLeadOfALedger`, `TestWriterCannotAddAnHourToTheLeadOfALedger`.
