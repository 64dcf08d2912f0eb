# `kalden feed` exited if it started during an outage

**Found by** the independent connector and client tests, both models.

**How it showed.** Started while the gateway was down for 8 s, it exited with status 1.

**Cause.** It retried only after its first page.

**Fix.** It retries from the start, and prints each error.

**Test.** `TestStatementAndFeed`.

**Cost.** With a wrong address it keeps retrying, unless `--follow=false` is set.
