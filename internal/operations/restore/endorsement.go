package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
)

// finishExport makes the aligned export the signed log of the new cluster.
func (o *Options) finishExport(ctx context.Context, backup *source) error {
	if err := o.signExport(backup); err != nil || len(o.EndorsedTimestamps) == 0 {
		return err
	}
	if err := o.appendEndorsements(ctx, backup); err != nil {
		return err
	}
	return o.signExport(backup)
}

// appendEndorsements commits them above all timestamps of the old cluster, so they contradict no released checkpoint.
func (o *Options) appendEndorsements(ctx context.Context, backup *source) error {
	revocations, coveredTimestamps, err := listRevocations(ctx, backup.export)
	if err != nil {
		return err
	}
	timestamp := o.computeStartTimestamp(backup)
	appender := backup.newLogAppender(timestamp + 2*uint64(len(o.EndorsedTimestamps)))
	if err := backup.appendSealedEnd(ctx, appender); err != nil {
		return err
	}
	for _, keyID := range slices.Sorted(maps.Keys(o.EndorsedTimestamps)) {
		endorsedTimestamp, endTimestamp := o.EndorsedTimestamps[keyID], backup.manifest.GetRecoveryPoint()
		if revocations[keyID] == nil {
			return fmt.Errorf("--endorse-until: key_id=%s is no revoked signing key of this log", keyID)
		}
		if endorsedTimestamp > endTimestamp {
			return fmt.Errorf("--endorse-until: commit_timestamp=%d is after %d, where the backup ends", endorsedTimestamp, endTimestamp)
		}
		if endorsedTimestamp <= coveredTimestamps[keyID] {
			continue
		}
		stored := evidence.EndorseRecords(o.RootPrivateKey, revocations[keyID], endorsedTimestamp).AppendStored(nil, timestamp+1, "restore")
		timestamp += 2
		if err := appender.appendLeaf(evidence.AppendLeaf(nil, timestamp, stored)); err != nil {
			return err
		}
	}
	return backup.replaceExport(appender)
}

// listRevocations returns those of the keys for records, and up to when each key is endorsed. The verifier checks the signatures later.
func listRevocations(
	ctx context.Context, export *tiles.Snapshot,
) (revocations map[evidence.KeyID]*evidence.KeyChange, endorsedTimestamps map[evidence.KeyID]uint64, err error) {
	changes, err := verifier.ListKeyChanges(ctx, export, verifier.Slice{EndBundle: tiles.CountBundles(export.Checkpoint.TreeSize), WorkerCount: readWorkerCount})
	revocations, endorsedTimestamps = map[evidence.KeyID]*evidence.KeyChange{}, map[evidence.KeyID]uint64{}
	for _, change := range changes {
		switch leaf, parseErr := evidence.ParseLeaf(change.Data); {
		case parseErr != nil || leaf.KeyChange == nil:
			err = errors.Join(err, parseErr)
		case leaf.KeyChange.RevokesRecordKey():
			revocations[leaf.KeyID] = leaf.KeyChange
		default:
			endorsedTimestamps[leaf.KeyID] = max(endorsedTimestamps[leaf.KeyID], leaf.KeyChange.EndorsedTimestamp)
		}
	}
	return revocations, endorsedTimestamps, err
}
