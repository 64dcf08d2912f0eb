# `import` and `feed --follow=false` failed at 1 Mbit/s

**Found by** the independent client test, a model.

**How it showed.** The import wrote nothing until `--retry-timeout`, and the feed exited 1 without a record.

**Cause.** The import repeated a call of 4,096 postings with the same timeout. The feed ended at the first timeout, before the client tried its smaller page.

**Fix.** After a timeout, any call of an import gets twice as long, up to `--retry-timeout`. The feed ends at the [seventh](feed-and-statement-of-large-records-on-slow-link.md) timeout in a row.

**Test.** `TestRetryOutlastsASlowUpload` and `TestFeedReportsOnlyTheSeventhTimeoutInARow`. The tester's script passes.

**Cost.** If calls keep timing out, an import ends after up to twice `--retry-timeout`, and the feed after seven timeouts.
