# A statement could not show thousandths of an ounce

**Found by** the independent test of the connectors, a model. For XAU, `--decimal-places 3` was refused as contradicting ISO 4217, and an import of major units took the scale for 1.

**Cause.** The standard gives these codes no minor unit, which package iso4217 reports as 0 decimal places.

**Fix.** `GetDecimalPlaces` reports that separately. A statement takes the flag, and an import needs minor units.

**Tests.** The XAU cases of `statement_test.go` and `TestMajorUnitsOfAWithdrawnCurrency`.
