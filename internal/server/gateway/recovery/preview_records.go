package recovery

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// findUnrecordedCommits lists the commits after minTimestamp that the request and account ranges confirm, and whose record the survivor of
// their evidence range lacks. An error means that the list may be incomplete, which a MissingRecordCount above its length does too.
func (v *replayPreview) findUnrecordedCommits(minTimestamp uint64) error {
	all, err := v.surveyor.surveyAllReplicas(v.plan.clusterSurvey)
	if err != nil {
		return err
	}
	found, isCounted, gapEnd := missingRecords{}, map[uint64]bool{}, findGapEnd(v.gaps)
	var lookupErr error
	addCommit := func(row mvcc.Trace) {
		if row.StartTimestamp == 0 || row.Timestamp <= v.backup.RecoveryPoint || row.Timestamp > gapEnd || isCounted[row.StartTimestamp] {
			return
		}
		if isLacking, err := v.lacksRecord(row.StartTimestamp); err != nil {
			lookupErr = err
		} else if isLacking {
			if isCounted[row.StartTimestamp] = true; len(found) < maxListedCount {
				found[row.StartTimestamp] = &kaldenv1.UnestablishedTransfer{TransferId: row.StartTimestamp, CommitTimestamp: row.Timestamp, AccountAmounts: map[string]int64{}}
			}
		}
	}
	scanErr := v.visitTable(all, keyspace.TableRequest, minTimestamp, func(row mvcc.Trace) {
		// Above its watermark, a survivor's row confirms nothing in the replay, which can give that commit up.
		if target := v.ranges.findRange(row.Key); !row.IsUncommitted && (target == nil || row.StartTimestamp <= target.Recovery.GetWatermark()) {
			if addCommit(row); found[row.StartTimestamp] != nil {
				found[row.StartTimestamp].RequestDigest = row.Key[1:]
			}
		}
	})
	if len(found) > 0 || scanErr != nil {
		// Either the request ranges have shown every commit, or scanErr reports that the list may be incomplete.
		_ = v.visitTable(all, keyspace.TableAccount, minTimestamp, func(row mvcc.Trace) {
			if addCommit(row); row.IsEntry && found[row.StartTimestamp] != nil {
				accountKey, _, _ := keyspace.CutAccountKey(row.Key)
				found[row.StartTimestamp].AccountAmounts[keyspace.GetAccountID(accountKey)] = row.Amount
			}
		})
	}
	for _, transferID := range v.listCopiedCertificates(found) {
		delete(found, transferID)
		delete(isCounted, transferID)
	}
	v.response.MissingRecordCount = uint64(len(isCounted))
	byteCount := 0
	for _, transferID := range slices.Sorted(maps.Keys(found)) {
		if byteCount <= maxListBytes {
			v.response.MissingRecords, byteCount = append(v.response.MissingRecords, found[transferID]), byteCount+proto.Size(found[transferID])
		}
	}
	return cmp.Or(scanErr, lookupErr)
}

// lacksRecord reports whether the attempt that started at startTimestamp selects a lost evidence range whose survivor does not have it.
// If the changes of the tails may be lost, it can select any tail.
func (v *replayPreview) lacksRecord(startTimestamp uint64) (bool, error) {
	tailIndex, tailCount := int(keyspace.GetTailIndex(startTimestamp, v.schedule.GetMaxCount(startTimestamp, startTimestamp))), 1
	if _, knownTimestamp := v.client.gateway.Oracle.GetTailChanges(); startTimestamp > knownTimestamp {
		tailIndex, tailCount = 0, keyspace.MaxTailCount
	}
	var unknownErr error
	for endIndex := tailIndex + tailCount; tailIndex < endIndex; tailIndex++ {
		target := v.ranges.findRange(keyspace.AppendEvidenceKey(nil, byte(tailIndex), startTimestamp))
		switch extent := v.extents[target]; {
		case target == nil && tailCount == 1, target != nil && startTimestamp <= max(target.Recovery.GetWatermark(), v.backup.CoveredStart):
			return false, nil
		case target == nil:
			unknownErr = fmt.Errorf("the gateway does not know the tail of transfer_id=%d", startTimestamp)
		case extent == nil || !extent.ListsAttempts:
			unknownErr = fmt.Errorf("the survivor of range %d runs an earlier release, or has too many records to list", target.ID)
		default:
			if _, isListed := slices.BinarySearch(extent.StartTimestamps, startTimestamp); isListed {
				return false, nil
			}
		}
	}
	return unknownErr == nil, unknownErr
}

// visitTable yields the traces of a hot table after minTimestamp, also the archived ones. all must have all replicas.
// It continues past each range that it cannot read, or whose survivor may lag, and then fails.
func (v *replayPreview) visitTable(all *clusterSurvey, table keyspace.Table, minTimestamp uint64, visit func(mvcc.Trace)) error {
	return v.visitReplicas(all, table.GetStartKey(), table.GetEndKey(), func(hot *surveyedReplica, startKey, endKey []byte) error {
		var survey mvcc.Survey
		err := v.visitReplicaTraces(all, hot, startKey, endKey, minTimestamp, visit)
		if err == nil {
			err = v.surveyor.readReplica(all, hot, mvcc.AppendSurvey(nil, startKey, nil), &survey)
		}
		if err != nil || survey.PurgedBound <= minTimestamp {
			return err
		}
		return v.visitReplicas(all, keyspace.AppendArchiveKey(nil, startKey), keyspace.AppendArchiveKey(nil, endKey), func(cold *surveyedReplica, startKey, endKey []byte) error {
			return v.visitReplicaTraces(all, cold, startKey, endKey, minTimestamp, visit)
		})
	})
}

// visitReplicas divides [startKey, endKey) among the newest replicas of its keys. It fails as visitTable does.
func (v *replayPreview) visitReplicas(all *clusterSurvey, startKey, endKey []byte, visit func(replica *surveyedReplica, startKey, endKey []byte) error) (firstErr error) {
	for bytes.Compare(startKey, endKey) < 0 {
		replica, nextKey := all.findNewestReplica(startKey), endKey
		for _, other := range all.replicas {
			if bytes.Compare(other.Descriptor.StartKey, startKey) > 0 {
				nextKey = getLowerKey(nextKey, other.Descriptor.StartKey)
			}
		}
		if replica == nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("no node has a replica of key=%x", startKey))
		} else if nextKey = getLowerKey(nextKey, replica.Descriptor.EndKey); v.mayLag(replica) {
			firstErr = cmp.Or(firstErr, visit(replica, startKey, nextKey), fmt.Errorf("range %d may lag too", replica.Descriptor.ID))
		} else {
			firstErr = cmp.Or(firstErr, visit(replica, startKey, nextKey))
		}
		startKey = nextKey
	}
	return firstErr
}

// mayLag also holds for a lossless range, whose survivors apply their last entries only after the force.
func (v *replayPreview) mayLag(replica *surveyedReplica) bool {
	return replica.Descriptor.IsIncomplete() || slices.ContainsFunc(v.plan.commands, func(command protocol.ForceCommand) bool { return command.RangeID == replica.Descriptor.ID })
}

func (v *replayPreview) visitReplicaTraces(all *clusterSurvey, replica *surveyedReplica, startKey, endKey []byte, minTimestamp uint64, visit func(mvcc.Trace)) error {
	for bytes.Compare(startKey, endKey) < 0 {
		var page mvcc.TracePage
		if err := v.surveyor.readReplica(all, replica, mvcc.AppendScanTraces(nil, startKey, endKey, mvcc.TracesInPeriods, minTimestamp+1), &page); err != nil {
			return err
		}
		for _, trace := range page.Traces {
			visit(trace)
		}
		startKey = page.EndKey
	}
	return nil
}
