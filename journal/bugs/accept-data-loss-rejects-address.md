# `accept-data-loss` rejected the address of an awaited node

**Found by** a rerun of an earlier reproduction, which failed in most runs, also with the previous release.

**How it showed.** The command answered "no range waits" for the address of the node that all ranges waited for.

**Cause.** The status has a node's address only until a replica of placement knows its name, and the command compared the argument only with that form.

**Fix.** It translates an address with the names in the plan, as `range recover` and the API already did.

**Test.** `TestAcceptanceTakesTheAddressOfAnAwaitedNode`.
