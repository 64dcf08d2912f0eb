# A range recovery took a replacement for the gateway that it had replaced

**Found by** the independent test of the operator's tools, a model.

**How it showed.** A replaced gateway ran again, answered a transfer and a cancellation, and was lost with two disks. The recovery reported no finding. The transfer was `NOT_FOUND`, and the cancelled key paid.

**Cause.** An active key that no answering gateway had was reduced to its holder's name. The replacement had that name, so the other process was assumed to have ended before the replacement began.
The journal's record of the supplied gateways was indexed by name too, so one of two such processes got the coverage of the other.

**Fix.** Each such key stands for a silent gateway, and that record is indexed by name and key.

**Test.** `TestRecoveryDoesNotTakeReplacementForReplacedGateway`.

**Cost.** Until the old key of a replaced, rotated or restored gateway is revoked, a recovery that has lost a request range can ask for an acceptance.
