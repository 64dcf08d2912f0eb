# A busy account could stay spilled and unreadable

- **Found by:** the independent test of the core, a model, as an untried lead.
- **How it showed:** while 10,000 entries always waited for the latest locks, the account never left the spill, and its recent reads were not answered.
- **Cause:** the last step required that at most 8,192 entries were left, whether or not they could be numbered.
- **Fix:** a step that has numbered all that it may ends the spill if at most 65,536 are left. That is half of what an account may keep in memory.
- **Test:** `TestAccountLeavesTheSpillWhileManyEntriesKeepWaiting`.
- **Cost:** that step reads up to 65,536 rows.
