# The console misreported records, holds and latencies

**Found by** the independent test of the console in a browser, a model.

| Symptom | Cause | Fix |
|---|---|---|
| "The account has no pending hold" for a merchant that 60 holds credit | The index lists only debited holds | The message says so. |
| The ID of a void or an update was "no transfer or hold", perhaps rounded by a spreadsheet | Only transfers and holds were read | The page also reads the evidence, and shows the record's time and identity. It does not decode the record. |
| An imported transfer had only the time of its import | The field was not shown | It is shown. |
| A credential with read prefixes "lacks the role monitor" | The gateway's explanation was discarded | It is shown. |
| Repeated spaces of an external ID collapsed | CSS | They are kept. |
| A p99 of 16 ms was printed as 21 | An interpolation within a wide bucket was printed like a measurement | The legend prints the bucket. |
| "≥ 3 of 0" ranges; a raw error for a day in 2000 | An unknown total was 0; the gateway refuses such timestamps | Both have their own text. |
| A clicked row opened off-screen, "Show more" lost the focus, and sign-in showed no progress | The page replaced elements without moving the view or the focus | It moves them, and shows a note. |

The page keeps no history of its own, so the browser's Back button leaves it, which discards the token.

**Tests.** Three cases of `console.test.js`: other records, a long list, and a slow sign-in. The test of 1,000 nodes checks the legend.
