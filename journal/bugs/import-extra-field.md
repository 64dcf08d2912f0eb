# An unquoted thousands separator changed an amount

**Found by** the independent connector test, a model.

**Symptom.** `1,250.00` before an empty last column was posted as 1.00 with the reference "250.00".

**Cause.** Blank fields at the end of a row were not counted.

**Fix.** A row has at most the fields of the header, and as many as the first row. A file in which only the rows end with a separator is now refused too, because a file whose amounts all have a thousands separator looks the same.

**Test.** `TestFaultNamesItsLineAndCause`.
