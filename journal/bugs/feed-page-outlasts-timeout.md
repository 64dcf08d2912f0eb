# The feed made no progress on a slow link

**Found by** the independent client test, a model.

**How it showed.** At 1 Mbit/s, `kalden feed` printed no record in 45 s.

**Cause.** A page of 2,048 records took longer than its timeout, and `FollowFeed` repeated that size.

**Fix.** A timeout divides the page size by four. It doubles again after each page that takes under a third of the timeout.

**Test.** `TestFollowFeedShrinksPagesThatTimeOut`.

**Cost.** After an outage, up to eleven pages are smaller.
