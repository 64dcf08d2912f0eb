# A reference of NUL and `=` ran as a formula in a spreadsheet

**Found by** the independent test of access control, a model.

**Symptom.** LibreOffice Calc dropped the NUL of a statement's CSV, and evaluated the rest of the cell.

**Cause.** `escapeFormula` skipped only white space and quotes before the first character of a formula.

**Fix.** It skips all control and format characters too. Refusing such references would not have helped the records that have them already.

**Test.** The assertions on `escapeFormula` in `statement_test.go`.
