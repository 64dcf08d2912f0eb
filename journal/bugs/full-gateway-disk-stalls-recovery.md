# A gateway with a full disk stalled a range recovery

**Found by** the independent test of the credentials, a model, on real processes.

**How it showed.** `kalden range recover` excluded the lost disks, printed nothing for five minutes, and then reported a possible loss, although the gateway ran and had its outcomes.

**Cause.** The gateway could neither save nor commit the record of the step that supplies its outcomes. It refused the step with `UNAVAILABLE`, which the client repeated until the deadline.

**Fix.** For that step, a node's copy of the record suffices. Without one the step fails with `ABORTED`, and the command continues without that gateway.

**Cost.** That step can get a record although it was refused. Its error says so.

**Tests.** `TestNodeSavesAnActionThatItsGatewayCannot` and the script `full-gateway-disk-stalls-range-recovery`.
