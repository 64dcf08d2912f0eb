# Searches and partial reversals in the console

**Problem.** Support staff need the searches most during an incident, when the index can be behind: it waits for the sealer and for an attached backup.
An empty list from an old snapshot must not read as "this payment does not exist".

| Option | Effect |
|---|---|
| Always `allow_stale` | It answers at once, but misses the payment that the customer made a second ago, and every answer would need a warning. |
| Never `allow_stale` | It is always current, but nothing can be found while a backup is stopped. |
| The present, and after `UNAVAILABLE` the index's snapshot | It waits for the index, and warns only if that is behind. This is the choice. |

After the fallback, an empty list says "Nothing matched at that time", and a 404 for an account says that the index does not know it.
The API can return an empty page before the last, so the page reads on until it has a row.

An account lists its pending holds behind a link. Loading them with the account would make every account lookup wait for the index.

**What failed.** With the default deadline of 5 s, two browser tests showed the warning on a healthy cluster. Eleven processes on three cores have `timeout_scale` 3,
and on an idle ledger a search waits for up to two idle rounds of the sealer, which is then 6 s. Searches now have a deadline of 10 s.

**What was wrong.** The list of entries called a transfer reversed if the amounts of its entry and of its reversals summed to zero. An entry nets all postings
of its account: a seller who receives 100 and pays a fee of 5 has an entry of 95, so a refund of 95 looked complete. The page now reads `reversed_amounts` of each listed
transfer that has a listed reversal. It also described a blocked amount as effective on an account with `allow_negative`, where it refuses nothing.
