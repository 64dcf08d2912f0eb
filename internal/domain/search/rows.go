package search

import (
	"encoding/json"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// The name of a row starts with its kind, which is a kaldenv1.IndexRow_Kind. In a list, the subject and the member follow.
// Each row has the commit timestamp of the record that wrote it, in its name or else at the end of its value.
const (
	// kindTotals continues with a descending commit timestamp. Its value is the storedTotals up to that record.
	kindTotals byte = iota + 1
	// kindOwner lists account IDs, and kindExternalID pairs of a commit timestamp and a transfer ID.
	kindOwner
	kindExternalID
	// kindStatus lists the accounts that have a status now. kindStatusChanges is its undo log, for all statuses.
	kindStatus
	kindStatusChanges
	// kindHolds lists the pending holds of an account, each with the ID of its newest record. kindHoldChanges is its undo log.
	kindHolds
	kindHoldChanges
)

// TotalsInterval is the number of records between two rows of kindTotals, and so the most that a trial balance replays.
const TotalsInterval = 2048

type storedTotals struct {
	RecordCount uint64  `json:"record_count"`
	Totals      *Totals `json:"totals"`
}

func getListPrefix(kind byte, subject string) []byte {
	return codec.AppendBytes(append(make([]byte, 0, len(subject)+18), kind), subject)
}

func getTotalsName(timestamp uint64) []byte {
	return keyspace.AppendDescending([]byte{kindTotals}, timestamp)
}

type rowChange struct {
	mvcc.IndexChange
	recordIndex uint64
}

// derivation turns consecutive records into changes of rows.
type derivation struct {
	storedTotals
	lastTimestamp uint64
	changes       []rowChange
	imports       importSpans
}

func (d *derivation) addChange(name, value []byte, isDeletion bool) {
	d.changes = append(d.changes, rowChange{mvcc.IndexChange{Name: name, Value: value, IsDeletion: isDeletion}, d.RecordCount - 1})
}

func (d *derivation) appendTimestamp(buffer []byte) []byte {
	return codec.AppendUint64(buffer, d.lastTimestamp)
}

// addUndoRow records, under the commit timestamp, the value that member had before.
func (d *derivation) addUndoRow(prefix, member, previousValue []byte) {
	d.addChange(d.appendTimestamp(prefix), append(codec.AppendBytes(nil, member), previousValue...), false)
}

func (d *derivation) addRecord(leaf *evidence.Leaf) {
	if d.imports.RecordCount == d.RecordCount {
		d.imports.addRecord(leaf)
	}
	d.RecordCount, d.lastTimestamp = d.RecordCount+1, leaf.CommitTimestamp
	if d.Totals.AddRecord(&leaf.Record); d.RecordCount%TotalsInterval == 0 {
		d.addChange(getTotalsName(leaf.CommitTimestamp), protocol.EncodeJSON(d.storedTotals), false)
	}
	if externalID := leaf.Transfer.ExternalID; externalID != "" {
		d.addChange(codec.AppendUint64(d.appendTimestamp(getListPrefix(kindExternalID, externalID)), leaf.TransferID), nil, false)
	}
	switch {
	case leaf.Opening.OwnerID != "":
		d.addChange(append(getListPrefix(kindOwner, leaf.Opening.OwnerID), leaf.Opening.AccountID...), d.appendTimestamp(nil), false)
	case leaf.Update != nil && leaf.Update.Status != evidence.StatusUnchanged:
		d.addUndoRow(getListPrefix(kindStatusChanges, ""), []byte(leaf.Update.AccountID), nil)
		for listed := evidence.StatusDebitsFrozen; listed <= evidence.StatusClosed; listed++ {
			d.addChange(append(getListPrefix(kindStatus, listed.String()), leaf.Update.AccountID...), d.appendTimestamp(nil), listed != leaf.Update.Status)
		}
	case leaf.Hold != nil:
		d.addChange(codec.AppendUint64(getListPrefix(kindHolds, leaf.Hold.DebitAccountID), leaf.TransferID), d.appendTimestamp(codec.AppendUint64(nil, leaf.TransferID)), false)
	case leaf.Release != nil:
		d.addHoldChange(leaf, leaf.Release.DebitAccountID)
	case leaf.HoldUpdate != nil:
		d.addHoldChange(leaf, leaf.HoldUpdate.DebitAccountID)
	case leaf.Transfer.Capture != nil:
		d.addHoldChange(leaf, leaf.Transfer.Postings[0].DebitAccountID)
	}
}

func (d *derivation) addHoldChange(leaf *evidence.Leaf, accountID string) {
	change := leaf.GetHoldChange()
	member := codec.AppendUint64(nil, change.HoldID)
	d.addUndoRow(getListPrefix(kindHoldChanges, accountID), member, codec.AppendUint64(nil, change.PreviousID))
	d.addChange(append(getListPrefix(kindHolds, accountID), member...), d.appendTimestamp(codec.AppendUint64(nil, leaf.TransferID)), change.Remaining == 0)
}

// decodeTotals returns empty totals with an error.
func decodeTotals(encoded []byte) (storedTotals, error) {
	var stored storedTotals
	if err := json.Unmarshal(encoded, &stored); err != nil || stored.Totals == nil {
		return storedTotals{Totals: &Totals{}}, status.Errorf(codes.DataLoss, "the search index has malformed totals=%.80q; run `kalden search rebuild`", encoded)
	}
	return stored, nil
}
