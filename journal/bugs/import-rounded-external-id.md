# An import signed an external ID that a spreadsheet had rounded

**Found by** the independent test of the clients and connectors, a model.

**How it showed.** The ID `2.01903E+15` was stored for good, and the next export's copy of that payment, with its true ID, was posted again.

**Cause.** The pattern of rounded numbers only switched the check of external IDs off.

**Fix.** A new external ID, account ID or owner in scientific notation is refused. Committed rows are exempt, so their import resumes. A rounded reference is stored as written, but no longer shows that a row is new.
A number whose last digits were replaced by zeros is a valid ID, and cannot be recognized.

**Cost.** A true ID of that form needs the API.

**Test.** `TestImportStoresNoRoundedIDAndNoSecondHeader`.
