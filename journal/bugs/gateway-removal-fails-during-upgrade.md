# `init remove` of a gateway failed before and during an upgrade

**Found by** the independent operator test, a model. It was a regression of the refusal of removed gateways.

**How it showed.** The command ended with `RemoveGatewayRequest has the unknown field number 2` whenever a gateway of 0ed8e51 answered.

**Cause.** Below cluster version 4 it sent `is_permanent`, in case the version rose meanwhile. Gateways reject unknown fields.

**Fix.** It repeats a rejected request without that field. The cluster version cannot be 4 while such a gateway runs.

**Test.** The script `remove-gateway-fails-during-upgrade`.
