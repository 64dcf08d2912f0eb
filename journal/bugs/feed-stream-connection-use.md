# The connection limit closed an active feed stream

**Found by** the independent client test, a model.

**How it showed.** At 10,000 connections, a new one replaced that of a stream which received pages throughout, while thousands were idle.

**Cause.** Only the start of the stream counted as a use of its connection.

**Fix.** Each page does.

**Test.** `TestFeedStreamKeepsNoPageDuringItsSend` also checks this.

**Cost.** None.
