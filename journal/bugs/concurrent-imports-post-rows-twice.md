# Concurrent imports posted the same rows twice

**Found by** the independent client test, a model.

**Symptom.** A day's file and a cumulative file, with dates without times, were imported at once. Both commands succeeded, and the day's 2,000 rows were posted twice.

**Cause.** The command compared its rows with other imports only before it wrote, and an account admits any import in the second of its last entry.

**Fix.** Each call has `entry_counts`, the number of entries that the checks and the run's own rows explain. A prewrite is refused if the account has more,
and waits for the locks of other imports. After such a refusal the command repeats its checks. A lock that the command takes was rejected: a paused run could still send a call after losing it.

**Test.** `TestImportSeesAnotherImportBetweenItsChecksAndWrites`, `TestImportWithMaxSequenceNumberFollowsNoOtherChain`, and the script `concurrent-imports-post-rows-twice`.

**Cost.** A request field, and a prewrite condition that needs cluster version 4. Below it the command waits for 10 s and then has the old race.
Concurrent imports that share an account and a time take turns, and read their files again after each conflict.

**A regression.** The fix's independent test, a model, showed that the wait for cluster version 4 made the checks 10 s old, so imports that started 7 s apart posted rows twice.
The command now repeats its checks after that wait (the script `version-wait-makes-import-checks-stale`).

**Later.** Imports still raced below cluster version 4, where the command wrote without the condition, as it also did after any `InvalidArgument`. Both fallbacks, the wait and their scripts are deleted.
Refusing every import until the upgrade ends would break programs that import during one.

**Two ways past the limit.** Independent tests showed that the prewrite's comparison did not last until the commit. An import without `entry_counts` shared the account and committed first.
And a call that overlapped its predecessor counted another writer's entry in place of the predecessor's; so did a later call while the predecessor's account locks were unresolved.

| Option | Result |
|---|---|
| Give every import a limit that no account reaches | No change of the replicas, but parallel files of one time no longer share an account. Used below cluster version 5. |
| **A reserved limit that waits only for locks with a real one** | Chosen, from cluster version 5. Replicas apply every operation of an older gateway as before. |
| Count the chain's earlier locks in the account | Misses a predecessor that has not locked yet, and needs a rank query for each prewrite. |
| **Lock after the predecessor's commit and a snapshot of the accounts** | Chosen. It costs a read of each account per call, and such calls no longer lock in parallel. 100,000 rows on 20,000 accounts took 4.5 to 4.7 s on three cores, against 4.3 to 4.8 s before. |

**Calls for one position with different counts.** Only the first row of an account in a call has an exact limit. A call with higher counts, or none, could commit that row.
The other call took it for a replay, and committed its later rows, which were locked already, beyond their limits. `TestChainKeepsItsLimitsBesideACallWithOtherLimits` showed it with seed 4.

| Option | Result |
|---|---|
| Count the entries again after a replayed row | Not built. It misses a row whose conditional commit has been sent. |
| Derive the chain ID of the locks from the start index and the counts | The limits hold without a change of the replicas. But the calls deadlocked until a timeout, and took 2.1 s: a rejected row kept its primary lock while it waited for the other call's later rows, whose predecessor waited for that primary. |
| **That, and a rejected row of a chain releases its primary before it waits** | Chosen. A chain stores no refusal, so it does not need that lock. It costs one more write per rejected attempt. |

In three alternating runs on three cores, 50,000 rows between two accounts took 2.1 to 2.3 s, against 1.9 to 2.1 s before. Two concurrent imports of that file took 3.1 to 3.3 s, against 2.7 to 3.0 s.
