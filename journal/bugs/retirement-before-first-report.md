# A node that stopped before its first report could not give up its store

**Found by** an independent test, a model.

**Symptom.** A founding node stopped before placement had registered it, and returned at a new address. It waited forever, because
placement answered that its name was not registered. Its ranges stayed under-replicated.

**Cause.** The check that permits a retirement found the store by the node's name. Placement learns a name only from the first report.
Until then it knows a founding store only by the ID and address in the descriptors.

**The same mistake elsewhere.**

| Step | Before | Now |
|---|---|---|
| Retiring a store with unreadable files | It waited for the same answer. | It uses the same check by address. |
| A retirement after the node had run once without its disk | The name was then registered for the empty store, so the check ignored the founding one, and **allowed the retirement of a store that its ranges needed**. | The founding store counts as stopped. |
| A drain of such a node | The same omission | A nameless store at a named node's address belongs to that node. |
| `init remove`, `init replace` | They already look for a nameless store at the address. | Unchanged |

**Options.**

1. Register all founding nodes in placement's first rows. This leaves existing clusters unchanged, and a bootstrap manifest carries no rows.
2. Send the store's ID. The node could read it only by opening the log, which is the step that fails for unreadable files.
3. Send the store's address. Chosen. The answer carries the store's ID, and the node registers that store under its name before it retires it.
   Without that registration, the next store supersedes nothing, and the repair waits for `replace_after`.

A leader of the previous release ignores the address and answers as before, so the node waits until that leader has been upgraded.

**Tests.** `TestNodeThatNeverRegisteredRejoinsAtANewAddress`, `TestNodeKeepsAnUnregisteredStoreThatRangesNeed`.
