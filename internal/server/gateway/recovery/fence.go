package recovery

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// An attempt that the replay rolls back can have committed on the lost replicas, and the commit of one of its secondary locks can still be on its way,
// from a gateway that has crashed or from a paused resolver. The fence of mvcc keeps that from applying a part of the transfer.

var errUnfenced = fmt.Errorf("%w: attempts may have to be rolled back, which needs cluster version=%d, so the ranges stay incomplete: "+
	"restart the remaining nodes with this release, one at a time, then the gateways with SIGTERM, and repeat the command", ErrRefused, versions.AttemptFence)

func (c *rangeClient) canFenceAttempts() bool {
	return c.transactions.RequireVersion(versions.AttemptFence) == nil
}

// fenceAttempts raises the fences to the bound of the scope. It precedes each read of an attempt. A recovered hot range can have lost
// the fence of an earlier recovery, so that needs it even if no request row is lost.
func (c *factCollector) fenceAttempts() error {
	hasHotRange := slices.ContainsFunc(c.ranges, func(target *incompleteRange) bool { return keyspace.GetTable(target.StartKey) != keyspace.TableJournal })
	if c.scope.isFenced = c.canFenceAttempts(); !c.scope.isFenced || !hasHotRange && !c.scope.mayLackRequests() {
		return nil
	}
	type span struct{ startKey, endKey []byte }
	spans := []span{
		{keyspace.TableRequest.GetStartKey(), keyspace.TableRequest.GetEndKey()},
		{keyspace.TableAccount.GetStartKey(), keyspace.TableAccount.GetEndKey()},
	}
	// The complete evidence ranges are closed, and have no lock, below the timestamp from which the sealer scans.
	minTimestamp := min(c.scope.journal.stored.Head.RescanTimestamp, c.scope.bound)
	for tailIndex := range byte(c.transactions.CountTails(minTimestamp, c.scope.bound)) {
		spans = append(spans, span{keyspace.AppendEvidenceKey(nil, tailIndex, minTimestamp), keyspace.AppendEvidenceKey(nil, tailIndex, c.scope.bound+1)})
	}
	for _, target := range c.ranges.listRanges(keyspace.TableEvidence) {
		spans = append(spans, span{target.StartKey, target.EndKey})
	}
	return inspectConcurrently(c.rangeClient, spans, func(worker *rangeClient, fenced span) error {
		for key := fenced.startKey; bytes.Compare(key, fenced.endKey) < 0; {
			endKey, err := worker.executeOperation(protocol.KindWrite, mvcc.AppendRaiseFence(nil, key, c.scope.bound))
			if err != nil {
				return fmt.Errorf("fence the attempts up to timestamp=%d: %w", c.scope.bound, err)
			}
			key = bytes.Clone(endKey)
		}
		return nil
	})
}

// requireFence fails if plan, without a fence, leaves locks to a delayed commit. Only its locks name the accounts of an attempt
// that has lost both its evidence row and its request row. The replay drops those of the incomplete ranges.
func (r *outcomeReconciler) requireFence(plan *decision.Plan) error {
	hasRollback := slices.ContainsFunc(plan.Verdicts, func(verdict *decision.Verdict) bool {
		return (verdict.IsUndecided || verdict.MayBeAcknowledged) && !verdict.Outcome.State.IsFinal()
	})
	mayLackAttempts := len(r.scope.windows) > 0 && r.scope.mayLackRequests() && !r.client.ranges.coversTable(keyspace.TableAccount)
	if !r.scope.isFenced && (hasRollback || mayLackAttempts) {
		return errUnfenced
	}
	return nil
}

// waitForFenceVersion reports whether the cluster reaches versions.AttemptFence in time. It does after the exclusion if only the lost nodes had an earlier release.
func (c *rangeClient) waitForFenceVersion() bool {
	for endTime := c.getDeadline(2 * operationTimeout); !c.canFenceAttempts() && c.gateway.Loop.Now() < endTime; {
		c.sleepScaled(retryInterval)
	}
	return c.canFenceAttempts()
}
