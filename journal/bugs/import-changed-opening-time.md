# An import ignored a changed time of an opening

**Found by** the independent client test, a model.

**How it showed.** A rerun with a corrected `original_time` in an account's row exited 0, and the signed opening kept the wrong time.

**Cause.** The check compared the row with `GetAccount`, which does not return that time.

**Fix.** It repeats the opening, which for an existing account only compares it. An account that was opened without an original time is still accepted, as the manual promises for accounts that are open already.

**Test.** `TestImportRefusesAnotherTimeOfAnOpening`.

**Cost.** One or two more calls for each existing account whose row has a time. Such a row is also refused if it has been edited to follow a later change of the limit.
