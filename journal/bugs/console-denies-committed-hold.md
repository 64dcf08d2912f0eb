# The console linked a committed hold's ID, and then denied it

**Found by** the independent client test, a model.

**How it showed.** The link of a committed hold led to "No committed transfer has the ID".

**Cause.** The lookup by ID knows only records that move money, and its message did not say so.

**Fix.** The message names the records that it does not show.

**Test.** The lookups of `console.test.js`.

**Cost.** None.
