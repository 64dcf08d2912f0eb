# A range recovery assumed an overdraft limit that never arrived

**Found by** the independent test of the recovery's decisions, a model, by reading. It was reproduced on the decision function, not on real processes.

**How it showed.** An update of the limit and a deposit had both ended `UNKNOWN`, and a later debit needed either. The recovery assumed the limit, which was older, although a later block proves that the account had none.
The account then had a block beside a limit, and the deposit was rolled back.

**Cause.** The search for the rules of terms only added commits to its first solution, and exempted a record that no addition could explain.

**Fix.** Before it exempts a record, it searches again from the commits that no search has chosen.

**Cost.** One more search per exempted record, within the same bound.

**Test.** `TestRuleOfTermsReplacesAssumedCommit`.
