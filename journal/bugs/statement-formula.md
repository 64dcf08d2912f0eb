# A reference became a formula after a line break

**Found by** the independent connector test, a model.

**Symptom.** The reference `Invoice 17\n=1+1;` gave the cell `=1+1` when the statement was split at semicolons.

**Cause.** Formulas were escaped only at the start and after a semicolon.

**Fix.** They are also escaped after a tab or a line break.

**Test.** `TestCSVHasNoFormula`. Its cases with a leading tab or carriage return had expected the unsafe output.
