# Measurements

Every entry of this directory, by subsystem. The [first page](../README.md) leads to the main decisions.

## Accounts, transactions and holds

- [Card payments, and the checks of the new records](card-payments.md)

## API and admission control

- [Where the time goes at full size](full-size-time.md)
- [Bounding a gateway's memory](gateway-memory.md)

## Backup and restore

- [The backup's writer fell behind on separate machines](backup-throughput.md)

## Evidence, audits and witnesses

- [The costs of sealing, verifying and storing evidence](evidence-costs.md)

## Performance

- [The baseline](baseline.md)
- [What the fixes after 0ed8e51 cost in speed](cost-of-fixes.md)
- [What the restructuring costs](cost-of-the-restructuring.md)
- [Separate machines with three voters](deployments-with-three-voters.md)
- [Separate machines before the hot set](earlier-deployments.md)
- [Stalls measured on earlier commits](earlier-stalls.md)
- [The cost of an idle node](idle-cost.md)
- [Where a transfer's time goes on separate machines](latency-account.md)
- [Latency of a transfer](latency.md)
- [A ledger of 180 million accounts, beyond memory](old-ledger.md)
- [1.2 million transfers a second](scale-out.md)
- [The rate of long runs](sustained-rate.md)

## Placement

- [Scaling to a thousand nodes](scale.md)
- [Three sites at the target rate](three-sites-at-the-target.md)

## Replication and networking

- [Degradations and failovers with three voters](degradations-with-three-voters.md)
- [The time of a failover](failover-time.md)
- [Failover at high load](failover-under-load.md)

## Statements, proofs and the change feed

- [The cost of a statement page](statement-page-cost.md)

## Storage

- [Disk writes per transfer: runs and field encodings](disk-writes.md)
- [The bound of a node's memory](node-memory.md)

## Testing

- [Bugs found](bugs-found.md)
- [Long runs on one machine](long-runs-on-one-machine.md)
- [One machine with default statement pages](one-machine-with-default-pages.md)
