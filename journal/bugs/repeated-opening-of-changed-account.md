# A repeated opening showed a frozen account as open

**Found by** the independent test that followed the manual, a model. A second opening of a frozen account got exactly the answer of a new one.

**Cause.** An equal request gets the original response, and nothing marked that as old.

**Fix.** The response has `is_outdated` if the status, limit or blocked amount differs now. The gateway already read them to detect a closed account.
Returning the present state was rejected, because the role `post` may not read balances. Marking every replay was rejected, because callers compare a retry's response with the original.
An account that differs only in its balance thus has no mark.

**Test.** `TestClosedAccountCannotBeOpenedAgain`.
