# The client kept its calls on a degraded link to one gateway

**Found by** the independent client test, a model.

**How it showed.** At 500 kbit/s to one of two gateways, five of ten batches of 440 KB ended `DEADLINE_EXCEEDED`. That was a regression of
[the fix for slow uploads](client-slow-upload-is-cancelled.md). At 160 kbit/s, 18% of 1,000 transfers a second ended `UNKNOWN`, also before that fix.

**Cause.** Any received byte or late result counted as progress, at whatever rate.

**Fix.** The client divides the bytes in flight by the rate of `received_bytes`. If that exceeds their longest timeout, it sends a probe. If the probe takes a second,
the link is the cause, and the calls move. They stay if another gateway was slow too, because the client's own link is then the likely cause.

**Tests.** `TestUploadLeavesALinkThatCannotMeetTheTimeout` and `TestTransfersLeaveALinkThatDeliversOnlySomeInTime` fail without the fix.

**Limits.** The gateway gets calls again once its link has drained, so a part of the calls takes over a second.

**A regression.** The first version compared with 7/8 of `Timeout`. The fix's independent test, a model, showed that it moved an upload of 8 s with a deadline of 10 s
over the client's own slow link, where it then failed (`TestUploadStaysOnALinkThatMeetsItsOwnDeadline`).
That script then still failed in five of six runs. Four times, one connection had briefly got a small share of the link, so calls now stay while every other gateway has a quarter of
the backlog (`TestUploadStaysWhileTheOtherGatewayHasABacklogToo`). A connection that gets nothing for a second still counts as stalled, as it did before.

**Later.** A call with a long deadline [kept the others on the link](client-long-call-kept-others-on-slow-link.md).
A link that is only a little too slow has [its own fix](client-link-just-below-its-load.md).
