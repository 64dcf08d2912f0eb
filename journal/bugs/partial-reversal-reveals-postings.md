# The receipt of a partial reversal showed the amounts of denied postings

**Found by** the independent test of access control, a model.

**Symptom.** After one line of a payroll was corrected, that payee's credential read what remained of every other salary in the reversal's receipt and evidence.

**Cause.** The guard checked the reversal's own postings, but its record lists an amount for each posting of the reversed transfer.

**Fix.** Such a record is signed, so it cannot be shortened. Its evidence and receipt need the reversed transfer to be readable too, which costs one more read. `GetTransfer` lists no such amounts, and is unchanged.

**Test.** `TestAPI`, case "partial reversal".
