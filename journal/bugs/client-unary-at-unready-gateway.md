# Unary calls stayed at an isolated gateway

**Found by** the independent client test, a model.

**Symptom.** `OpenAccount` waited up to 14.8 s of 15 s beside a healthy gateway.

**Cause.** A unary attempt ends with the read stream, which counted only its own calls as stuck.

**Fix.** The stream counts the unary calls too, except those of `Admin`: an independent test, a model, found that moving a step of `range recover` repeated it and lost a part of its report.

**Test.** `TestUnaryCallLeavesUnreadyGateway`, `TestAdminCallStaysAtUnreadyGateway`.
