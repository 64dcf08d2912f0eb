# A rotation of the API's CA stopped all calls behind a load balancer

**Found by** the independent test of the clients and connectors, a model.

**How it showed.** After `rotate-ca api reissue`, done by the manual, the documented HAProxy and the nginx that terminates TLS rejected every gateway.

**Cause.** Both verify the gateways with their own copy of `api-ca.crt`. Neither the procedure nor the command named them, or Prometheus, which has a copy too.

**Fix.** The step `trust` and both pages name every holder of that file. The command cannot check them: a TLS server never learns which CAs its peer trusts.

**Test.** An assertion on that step's output in the tests of the commands. The finder's control, which reloads the load balancer, fails no transfer.
