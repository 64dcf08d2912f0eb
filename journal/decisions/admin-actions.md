# Administrative actions in the signed log

**Problem.** Nothing durable showed who had drained a node, stepped the clock or accepted a loss. The calls that matter most end an outage, so they run while nothing can commit.

| Question | Options | Choice |
|---|---|---|
| What is recorded | The request, before the call; the result, after it; both | The request. A crash after the call would lose a result, and a call that times out can still take effect. |
| Which calls | A list of methods; every method of the role `admin` that is not a `GET` | The rule, so that a new method is recorded unless somebody exempts it |
| While nothing commits | Refuse; keep it in memory; sync a file | A file per action, with the existing atomic write. An append-only file would need its own recovery and compaction. |
| Listing | Scan the feed; derived rows from the sealed log; consecutive numbers as request digests | Numbers. The request table already is a durable index that restores, audits and range recoveries handle. A scan reads about 76,000 records/s, which is over four minutes for 20 million. |
| Exactly once | A random digest per action; store the first number tried | The stored number, which the numbering requires. It costs a second synced write. |
| Consecutive numbers as a rule of the log | Yes; no | No. A recovery with an accepted loss can lose one record and keep the next, and the log would be invalid forever. The history checker does require them. |

The parameters never hold a field of bytes. `range recover` supplies leaves, which can be state secrets, and the role `read` can fetch any action's receipt.

**What failed.** The first version searched for the free number from 1 for each action, to keep no state. That is about 14 sequential lookups for 80 actions. In seed 1 of
`TestAdminActionsAreRecordedOnceUnderFaults` seven actions were still pending at the read-out. The search now starts at the gateway's last number, which takes two lookups, and 30 seeds pass.

**Cost.** One run over HTTP, with three nodes and two gateways on three shared cores and up to 2,002 actions:

| Call | Median | p99 |
|---|---|---|
| `UndrainNodes` as a dry run, without a record or a change | 1.1 ms | 1.8 ms |
| `UndrainNodes` with its record | 9.3 ms | 20.1 ms |
| `ListAdminActions`, 2 actions | 1.1 ms | 3.1 ms |
| `ListAdminActions`, 100 of 2,002 actions | 1.9 ms | 4.3 ms |

`kalden evidence actions` printed all 2,002 in 0.09 s.

**An upgrade from 9867983** on real processes kept an action through a `SIGKILL` of its gateway, and recorded it after the last process had been upgraded. A `backup run` of 9867983 continued,
and the new `backup verify` accepted its backup. The old `verify` stops with "type=11 is not supported".
