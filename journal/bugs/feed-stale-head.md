# A page of the log used a stale checkpoint

**Found by** the independent history and connector tests, both models.

**How it showed.** With two gateways, `kalden feed --follow=false` exited 0 after 2,048 of 2,053 acknowledged records, and `GET /v1/records` returned a checkpoint older than one already returned.

**Cause.** A page reused the gateway's cached head, up to 1 s old on a standby, whenever it covered the page, and took it for the newest release. `remaining_count` was then 0, at which the command stopped.

**Fix.** Pages and consistency proofs read the head and then the attachment, as `GET /v1/checkpoint` does. The command ends only at an empty page or at the size of its checkpoint, so it is also right with an older gateway.

**Test.** `TestPageHasTheReleaseThatAnotherGatewayReturned`.

**Cost.** One more read of the journal for a page that ends before the cached head.
