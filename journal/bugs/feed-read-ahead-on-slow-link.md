# The feed's reads ahead expired on a slow link

**Found by** the independent client test, a model.

**How it showed.** At 2 Mbit/s, `kalden feed --follow=false` exited 1 after two pages.

**Cause.** Six pages shared the link and one timeout, and the repeated read waited behind their bytes.

**Fix.** The duration of the latest single read limits the pages ahead to those that arrive in half of the timeout.

**Test.** `TestFollowFeedReadsNoFurtherAheadThanItsLinkAllows`.

**Cost.** After a slow page, the next is read alone.
