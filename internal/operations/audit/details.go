package audit

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// detailsFact is the part of a fact that only factDetails has.
type detailsFact struct {
	counterpartyIDs, reference, valueDate, originalTime, externalID, sourceID string
	reverses, holdID                                                          uint64
}

func newStoredDetailsFact(entry *kaldenv1.AuditEntry) fact {
	stored := entry.Details
	return fact{kind: factDetails, accountID: entry.AccountId, transferID: entry.TransferId, details: detailsFact{
		strings.Join(stored.CounterpartyAccountIds, " "), stored.Reference, stored.ValueDate, stored.OriginalTime, stored.ExternalId, stored.SourceId, stored.Reverses, stored.HoldId,
	}}
}

func newExpectedDetailsFact(leaf *evidence.Leaf, accountID string) fact {
	transfer := &leaf.Transfer
	details := detailsFact{strings.Join(transfer.ListCounterparties(accountID), " "), transfer.Reference, transfer.ValueDate, transfer.OriginalTime, transfer.ExternalID, transfer.SourceID, transfer.Reverses, 0}
	if transfer.Capture != nil {
		details.holdID = transfer.Capture.HoldID
	}
	return fact{kind: factDetails, accountID: accountID, transferID: leaf.TransferID, details: details}
}

func (d detailsFact) String() string {
	return fmt.Sprintf("counterparty_account_ids=%q reference=%q value_date=%q original_time=%q reverses=%d hold_id=%d external_id=%q source_id=%q",
		d.counterpartyIDs, d.reference, d.valueDate, d.originalTime, d.reverses, d.holdID, d.externalID, d.sourceID)
}

// detailsTable is the set of entries that store details, which a record does not show. Those from minTransferID on are
// presumed to, and older ones not to. The table has the exceptions, so minTransferID affects only its size.
type detailsTable struct {
	scratchTable
	minTransferID  uint64
	exceptionCount int
}

// estimateDetailsStart sets the minTransferID of a.details from one page. In an upgraded ledger it is the time of the upgrade.
func (a *auditor) estimateDetailsStart(ctx context.Context) error {
	page, err := readPage(ctx, a, a.Client.ScanEntries, &kaldenv1.AuditScanRequest{Timestamp: a.checkpoint.Timestamp, SegmentCount: 1})
	transferIDs, olderCount := []uint64{math.MaxUint64}, 0
	for _, entry := range page.GetEntries() {
		if transferIDs = append(transferIDs, entry.TransferId); entry.Details == nil {
			olderCount++
		}
	}
	slices.Sort(transferIDs)
	transferIDs[0] = 0
	a.details.minTransferID, a.details.exceptionCount = transferIDs[olderCount], 0
	return err
}

func getDetailsKey(transferID uint64, accountID string) []byte {
	return append(binary.BigEndian.AppendUint64(nil, transferID), accountID...)
}

// addEntry must not run concurrently with another method.
func (t *detailsTable) addEntry(entry *kaldenv1.AuditEntry) error {
	if (entry.Details != nil) == (entry.TransferId >= t.minTransferID) {
		return nil
	}
	t.exceptionCount++
	return t.Set(getDetailsKey(entry.TransferId, entry.AccountId), nil, pebble.NoSync)
}

func (t *detailsTable) hasDetails(transferID uint64, accountID string) (bool, error) {
	isPresumed := transferID >= t.minTransferID
	if t.exceptionCount == 0 {
		return isPresumed, nil
	}
	switch _, closer, err := t.Get(getDetailsKey(transferID, accountID)); {
	case errors.Is(err, pebble.ErrNotFound):
		return isPresumed, nil
	case err != nil:
		return false, err
	default:
		return !isPresumed, closer.Close()
	}
}
