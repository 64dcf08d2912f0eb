# Unread feed streams exhausted a gateway's memory

**Found by** the independent client test, a model.

**How it showed.** 180 unread streams with large pages took a gateway to 2.2 GiB, with 240 MiB reserved.

**Cause.** The stream used its decoded page after the blocking send, which kept the page in memory. Only the encoding was reserved.

**Fix.** It takes the cursor before the send.

**Test.** `TestFeedStreamKeepsNoPageDuringItsSend`.

**Cost.** None.
