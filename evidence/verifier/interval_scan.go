package verifier

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/evidence/statetree"
)

// intervalPageSize makes the proof of a page cheap beside its records.
const intervalPageSize = 8 * evidence.BundleSize

var errRootFound = errors.New("the scan has found a state root")

// Prefix describes the first records of a log, which have been verified. The zero value is that of no record.
type Prefix struct {
	Tree evidence.Tree `json:"tree"`
	// CutoffTimestamp is the commit timestamp of the last record.
	CutoffTimestamp uint64 `json:"cutoff_timestamp,string"`
	Counts          Counts `json:"counts"`
	// LateRecords need an endorsement, which a later record may give.
	LateRecords lateRecordSet `json:"late_records,omitempty"`
}

// IsControlRecord reports whether records of recordType belong in the controlLeaves of ScanInterval. Gateways look
// these records up by their request digests, so a state snapshot keeps them all.
func IsControlRecord(recordType evidence.RecordType) bool {
	return recordType == evidence.TypeKeyChange || recordType == evidence.TypeStateSecret || recordType == evidence.TypeStateRoot ||
		recordType == evidence.TypeAdminAction
}

// Interval is a run of records that follows a Prefix, with what their verification must know in advance.
type Interval struct {
	// ReversedIDs has the ascending IDs of the transfers that it reverses and that may precede it.
	ReversedIDs []uint64
	// RootIndex is that of the state root at whose cutoff it ends, or zero if it ends at the checkpoint.
	RootIndex uint64
	// StateRoot and StateTree belong to that root.
	StateRoot evidence.StateRoot
	StateTree statetree.Tree

	start    Prefix
	endIndex uint64
	reader   logreader.Reader
	keys     keySet
	// stateRecords includes those of the prefix.
	stateRecords []stateRecord
	secrets      statetree.Secrets
}

// ScanInterval reads the records after start, of whose records controlLeaves has those with IsControlRecord. With endsAtRoot, the
// interval ends at the first later cutoff that has a numbered secret and a root, if there is one. It ignores the cursor of reader.
func ScanInterval(ctx context.Context, reader logreader.Reader, start Prefix, controlLeaves []IndexedLeaf, endsAtRoot bool) (*Interval, error) {
	reader.Cursor, reader.PageSize, reader.DefersVerification = logreader.Cursor{Tree: start.Tree}, intervalPageSize, false
	interval := &Interval{start: start, endIndex: reader.Checkpoint.TreeSize, reader: reader, keys: keySet{}}
	err := interval.addControlLeaves(controlLeaves, false)
	if err == nil {
		err = logreader.ReadPages(ctx, &reader, interval.endIndex, interval.scanPage, func(page scannedPage, _ logreader.Cursor) error {
			interval.ReversedIDs = append(interval.ReversedIDs, page.reversedIDs...)
			return interval.addControlLeaves(page.controlLeaves, endsAtRoot)
		})
	}
	if err != nil && !errors.Is(err, errRootFound) {
		return nil, err
	}
	slices.Sort(interval.ReversedIDs)
	interval.ReversedIDs = slices.Compact(interval.ReversedIDs)
	_, rotated, err := groupStateRoots(interval.stateRecords)
	interval.secrets = rotated.secrets
	return interval, err
}

type scannedPage struct {
	controlLeaves []IndexedLeaf
	reversedIDs   []uint64
}

func (i *Interval) scanPage(page logreader.Page) (scanned scannedPage, _ error) {
	for offset, data := range page.Leaves {
		index := page.StartIndex + uint64(offset)
		switch leaf, err := evidence.ParseLeaf(data); {
		case err != nil:
			return scanned, &RecordError{Index: index, Reason: err.Error()}
		case IsControlRecord(leaf.Type):
			scanned.controlLeaves = append(scanned.controlLeaves, IndexedLeaf{index, bytes.Clone(data)})
		case leaf.Transfer.Reverses != 0 && leaf.Transfer.Reverses < i.start.CutoffTimestamp:
			scanned.reversedIDs = append(scanned.reversedIDs, leaf.Transfer.Reverses)
		}
	}
	return scanned, nil
}

func (i *Interval) addControlLeaves(leaves []IndexedLeaf, endsAtRoot bool) error {
	for _, added := range leaves {
		leaf, err := evidence.ParseLeaf(added.Data)
		if err != nil {
			return &RecordError{Index: added.Index, Reason: err.Error()}
		}
		if leaf.Type == evidence.TypeKeyChange {
			i.keys.addKeyChange(added.Index, added.Data)
		}
		if leaf.Type != evidence.TypeStateSecret && leaf.Type != evidence.TypeStateRoot {
			continue
		}
		i.stateRecords = append(i.stateRecords, stateRecord{leaf.Record, added.Index, leaf.CommitTimestamp})
		if endsAtRoot && leaf.Type == evidence.TypeStateRoot && i.endAtCutoff(leaf.StateRoot.CutoffTimestamp) {
			i.RootIndex, i.StateRoot = added.Index, *leaf.StateRoot
			return errRootFound
		}
	}
	return nil
}

// endAtCutoff makes the numbered secret that committed at cutoffTimestamp the last record, if the interval has one.
func (i *Interval) endAtCutoff(cutoffTimestamp uint64) (hasSecret bool) {
	for _, record := range i.stateRecords {
		if record.Type == evidence.TypeStateSecret && record.commitTimestamp == cutoffTimestamp &&
			record.index >= i.start.Tree.Size && record.RequestDigest != evidence.ComputeSecretDigest(0) {
			i.endIndex, i.StateTree = record.index+1, statetree.Tree{Secret: record.Salt, CutoffTimestamp: cutoffTimestamp}
			return true
		}
	}
	return false
}
