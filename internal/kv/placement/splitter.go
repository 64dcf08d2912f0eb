package placement

import (
	"bytes"
	"cmp"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// sizeCheckFraction is the part of the size limit by which a range may grow between two size
	// checks, if an operation stores estimatedOperationBytes.
	sizeCheckFraction       = 16
	estimatedOperationBytes = 256
	reservedCheckPeriod     = 5
	// A tail with an unhealthy member splits early. New evidence then gets three copies at once where there are
	// other nodes, and the snapshot of the old tail does not have to outrun the appends.
	maxDegradedTailBytes = 256 << 20
	// A range splits by load after its node's usage has been splitUsage, and its own load splitLoadFraction
	// of the mean of the leading nodes, for overloadTickCount ticks. Each further range makes batches
	// smaller, and a range below that fraction is small enough to be balanced by moving it.
	splitUsage        = 0.8
	splitLoadFraction = 0.75
	overloadTickCount = 50
	// tailLeadTime is how far ahead of its keys the tail splits. The scheduler moves the new,
	// empty tail in that time.
	tailLeadTime = 2 * time.Second
	splitTimeout = 30 * time.Second
)

// startSplit examines one led range that may have to split, unless another is being examined. It
// does not need the placement group.
func (a *Agent) startSplit() {
	var oversized, overloaded *localRange
	checkThreshold := max(1, a.settings.MaxRangeBytes/sizeCheckFraction/estimatedOperationBytes)
	leaders, load := a.ranges.listActiveLeaders()
	isNearLimit := a.computeUsage(load).Load >= splitUsage
	for _, local := range leaders {
		table := keyspace.GetTable(local.status.Descriptor.StartKey)
		if table.IsSystem() {
			continue
		}
		if local.uncheckedOperationCount >= checkThreshold && (oversized == nil || local.uncheckedOperationCount > oversized.uncheckedOperationCount) {
			oversized = local
		}
		// All appends to evidence and journals would go to one side of a split.
		isDivisible := table == keyspace.TableAccount || table == keyspace.TableRequest
		if !isDivisible || !isNearLimit || local.load < max(a.settings.SplitOperationRate, splitLoadFraction*a.feedback.MeanLoad) {
			local.overloadedTickCount = 0
		} else if local.overloadedTickCount++; local.overloadedTickCount >= overloadTickCount {
			overloaded = local
		}
	}
	// Operations can be far larger than the estimate, so some ticks are reserved for ranges with few.
	if !a.isSplitting && (oversized == nil || a.tickCount%reservedCheckPeriod == 0) {
		oversized = cmp.Or(a.findGrownRange(), oversized)
	}
	// Other ticks are reserved for a partition, for which the moves of its range wait.
	switch {
	case a.isSplitting || (oversized == nil || a.tickCount%reservedCheckPeriod == 1) && a.startPartition():
	case overloaded != nil:
		overloaded.overloadedTickCount = 0
		a.spawnSplit(overloaded.status.Descriptor, func(client Client, key []byte) error {
			return a.splitInMiddle(client, key, protocol.ActionFindLoadSplitKey)
		})
	case oversized != nil:
		oversized.nextSizeCheckTick, oversized.uncheckedOperationCount = a.tickCount+scanPeriod, 0
		setMembership(&a.ranges.grown, oversized, false)
		a.spawnSplit(oversized.status.Descriptor, a.splitBySize)
	}
}

// findGrownRange returns the next range in rotation whose size check is due, or nil.
func (a *Agent) findGrownRange() *localRange {
	for range min(a.ranges.grown.Len(), scanPeriod) {
		if local := takeNext(&a.ranges.grown, &a.ranges.grownCursor, 1)[0]; a.tickCount >= local.nextSizeCheckTick {
			return local
		}
	}
	return nil
}

// getSizeLimit returns the size at which the range of status splits.
func (s *Settings) getSizeLimit(status *protocol.RangeStatus) uint64 {
	switch class := getRangeClass(status.Descriptor); {
	case class == classHashed:
		return s.maxHashedRangeBytes
	case class == classTail && len(status.UnhealthyReplicas) > 0:
		return min(s.MaxRangeBytes, maxDegradedTailBytes)
	default:
		return s.MaxRangeBytes
	}
}

func (a *Agent) spawnSplit(descriptor *protocol.Descriptor, split func(client Client, key []byte) error) {
	a.isSplitting = true
	eventloop.Spawn(a.loop, func(task *eventloop.Task) {
		if err := split(a.newClient(task, splitTimeout), descriptor.StartKey); err != nil {
			a.logger.Warn("could not split range", "range_id", descriptor.ID, "error", err)
		}
		a.isSplitting = false
	})
}

func (a *Agent) splitBySize(client Client, key []byte) error {
	status, err := a.newClient(client.Task, requestTimeout).DescribeRange(key)
	if err != nil || status.SizeBytes < a.settings.getSizeLimit(&status) {
		return err
	}
	if keyspace.GetTable(key) != keyspace.TableEvidence {
		return a.splitInMiddle(client, key, protocol.ActionFindSizeSplitKey)
	}
	timestamp, err := eventloop.Await(client.Task, func(done func(uint64, error)) {
		a.options.PredictTimestamp(a.timing.Apply(tailLeadTime), client.Deadline, done)
	})
	if err != nil {
		return err
	}
	splitKey := GetTailSplitKey(status.Descriptor, timestamp)
	if splitKey == nil {
		return a.splitFormerTail(client, key)
	}
	if err = a.splitAt(client, splitKey, "tail"); err != nil {
		return err
	}
	if status, err = client.DescribeRange(splitKey); err == nil {
		a.newTails = append(a.newTails, status.Descriptor)
	}
	return err
}

// splitFormerTail splits only an evidence range that receives history. Any other is about to stop growing.
func (a *Agent) splitFormerTail(client Client, key []byte) error {
	survey, err := client.surveyRange(func(operation protocol.Operation) { client.Sender.Send(protocol.KindRead, client.Deadline, operation) }, key, nil)
	if err != nil || survey.Missing.Bound == 0 {
		return err
	}
	return a.splitInMiddle(client, key, protocol.ActionFindSizeSplitKey)
}

// GetTailSplitKey returns the split key at or just before timestamp in the evidence range descriptor, or nil if the
// range cannot split there.
func GetTailSplitKey(descriptor *protocol.Descriptor, timestamp uint64) []byte {
	var tailIndex byte
	if len(descriptor.StartKey) > 1 {
		tailIndex = descriptor.StartKey[1]
	}
	key := keyspace.AlignEvidenceKey(keyspace.AppendEvidenceKey(nil, tailIndex, timestamp))
	if !descriptor.ContainsKey(key) || bytes.Equal(key, descriptor.StartKey) {
		return nil
	}
	return key
}

func (a *Agent) splitInMiddle(client Client, key []byte, findAction protocol.AdminAction) error {
	found, err := client.SendAdmin(protocol.AdminRequest{Action: findAction, Key: key})
	if err != nil || found.SplitKey == nil {
		return err
	}
	return a.splitAt(client, found.SplitKey, string(findAction))
}

func (a *Agent) splitAt(client Client, splitKey []byte, reason string) error {
	status, err := client.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: splitKey})
	if err == nil {
		a.logger.Info("split range", "range_id", status.Descriptor.ID, "reason", reason)
	}
	return err
}
