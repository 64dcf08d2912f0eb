# `/readyz` passed while the gateway could not sign

**Found by** the independent test of suspected bugs, a model.

**How it showed.** After its permission to sign had run out, by a clock step while no revocation check could succeed, a gateway answered every transfer `NOT_ATTEMPTED` and `/readyz` with 200.

**Cause.** Readiness asked only whether the gateway had ever had that permission.

**Fix.** It compares the permission with the newest timestamp of the sealer's rounds.

**Test.** `TestGatewayIsNotReadyWhileItCannotSign`.

**Cost.** A gateway is unready for up to a second after a forward step of over an hour.
