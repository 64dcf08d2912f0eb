# Copying a gateway's outcomes to another machine

## Problem

If an evidence tail loses its majority and its survivor lags, the records since the backup exist only in the gateways' memory. That assumed that gateways
fail independently of nodes. A gateway beside the tail's leader fails with one of the lost disks, and it has coordinated most transfers.

## Design

The gateway sends its stored outcomes every 20 ms to one node outside its node's copysets, with one batch in flight. That node keeps them in memory, and
each gateway's step of a recovery supplies them as it would a backup's. The copy adds no coverage: its last batch can be missing, and nothing shows whether it is.
So the command refuses and asks exactly as before, and what the operator accepts shrinks from seconds to milliseconds.

A step reads only the copies of processes that have not answered the command themselves, so its work does not grow with the number of gateways.

Unanswered commits are not copied. The copy could miss their later rollback, and would then report a possible loss that the gateway's own memory refutes.

## Rejected

| Option | Reason |
|---|---|
| Answer only after the copy | It adds the round trip and the machine that the layout removes. |
| Another gateway as the holder | Gateways accept no cluster connections, so a node would relay every byte. Most of them are beside members of the same copyset anyway. |
| A holder inside the copyset, with six nodes | A voter that is up already has each entry sooner than the copy. One that lags because it is down has neither. |
| Adding the copies to a gateway's own memory | They would evict its outcomes, and so end the coverage of a gateway that has never failed. |

## Wrong guesses

The first version took the copysets from the router's cache. That learns of new members only from a redirect, and in the first test it still had a joint configuration
of all six nodes, so the gateway found no holder. It now reads the directory every 5 s.

That listing began at the request table, although the evidence table precedes it, so a holder could be a member of the tail. Three staged tests passed, because their holder was
drawn from the right nodes by chance. `TestLostTailRecoversFromTheCopiesOfFailedGateways` lost records in four of the seven seeds that we examined.
After the fix, one of 20 seeds lacked a record: a hold had expired 19 ms before the failure, within the window that remains. The recovery names it and asks for the backup.
