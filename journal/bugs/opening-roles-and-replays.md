# What an opening may do, and what its repetition answers

**Problems.** The role `post` could open an account with unlimited credit, although raising a limit needed `manage`. Repeating the opening of a closed account answered `OPEN`.

| Option for the role | Verdict |
|---|---|
| Only `manage` | Rejected. The documented roles of `kalden import` lack it, so an interrupted import could not resume. `force` can already overdraw any account. |
| `manage`, or `import` with `force` | Chosen. |

| Option for the repetition | Verdict |
|---|---|
| Answer with the present account | Rejected. Clients are promised the original response, and `post` would then read balances without `read`. |
| Refuse once the account differs from its opening | Rejected. A retry after a timeout would fail because of a temporary freeze. |
| Read the account after a replay, and refuse if it is closed | Chosen. A close is final. A first opening pays no read, and a failed read is `UNAVAILABLE`. |
