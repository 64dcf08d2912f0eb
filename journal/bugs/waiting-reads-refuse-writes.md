# Waiting reads made a store refuse writes

- **Found by:** reading the [fix that bounds those reads](waiting-reads-exceed-memory.md), as an unproven lead.
- **How it showed:** while 64 MiB of reads waited for one range, a write to another range of the store was refused until its deadline.
- **Cause:** reads and writes shared one limit, and reads could take all of it.
- **Fix:** reads are refused from three quarters of the limit on.
- **Test:** `TestWaitingReadsCauseNoRefusalOfWrites`.
- **Cost:** a backlog of writes refuses reads from 48 MiB on, instead of 64.
