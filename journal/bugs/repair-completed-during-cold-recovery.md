# The archive repair completed during the recovery of a cold range

- **Found by:** the independent test of the archive repair, a model.
- **How it showed:** a cold replica missed the restored rows, the two others were lost, and `range recover` continued from the first. The repair then logged its completion, and 849 of 1,200 keys changed their outcome.
- **Cause:** the recovery first makes the survivor the only member, and restarts the repair only in its replay. In between, `confirm_replicas` found that the one replica equalled itself, and a complete repair never restarts.
- **Fix:** the repair compares no range whose recovery has not ended.
- **Cost:** none.
- **Test:** `TestRepairWaitsForTheRecoveryOfAColdRange`.
