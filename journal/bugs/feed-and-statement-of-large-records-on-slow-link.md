# `feed --follow=false` and `statement` failed for large records at 1 Mbit/s

**Found by** the independent client test, a model.

**How it showed.** With 300 transfers of 128 postings, both commands exited 1.

**Cause.** The [earlier fix](import-and-feed-on-slow-link.md) ended the feed at the third timeout, when its page still had 128 records. The statement never reduced its page.

**Fix.** After each timeout both ask for a quarter of the page, and fail only if a page of one times out.
For the statement that first failed on the real link: behind the expired page, the next one ended `UNAVAILABLE`. That code now counts too.

**Test.** `TestFeedWithoutFollowShrinksItsPageToOneRecord` and `TestTimeoutShrinksThePageToOneEntry`.

**Cost.** If pages keep timing out, the feed ends after seven timeouts, and the statement after six, also in an outage. A statement keeps the smaller page until its end.
