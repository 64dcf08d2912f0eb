# The Go client moved a short backlog to a distant site

**Found by** the independent test of uploads, a model, as a lead from the code.

**Cause.** Calls that had waited 250 ms behind the [send window](client-expired-calls-were-uploaded.md) moved to any gateway without a backlog. A new window can take that long to grow for a large batch.
All gateways of the leading site then have a backlog, and only the distant ones have none.

**Fix.** A gateway of a higher rank gets the calls only after a whole period of the window, by default a second. Never moving them there was rejected: the link to the leading site can be the slow one.

**Cost.** Calls behind a slow link to the only preferred gateway wait 750 ms longer.

**Test.** `TestShortBacklogStaysAtThePreferredGateway`, for all three clients.
