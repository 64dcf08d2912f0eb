package importer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// The offset of a time zone is a multiple of zoneOffsetStep between these bounds.
const (
	minZoneOffset  = -12 * time.Hour
	maxZoneOffset  = 14 * time.Hour
	zoneOffsetStep = 15 * time.Minute
)

// listImportIDs returns the default identity of a file that starts with r. If that covers the id of r, it is followed by the
// identity without the id, which earlier releases gave the file.
func (r *record) listImportIDs() []string {
	content := convertTransfer(r.transfer).AppendBody(nil)
	contentID := fmt.Sprintf("%.16x", sha256.Sum256(content))
	if !r.hasUsableID() {
		return []string{contentID}
	}
	return []string{fmt.Sprintf("%.16x", sha256.Sum256([]byte(contentID+normalizeText(r.id)))), contentID}
}

// selectIdentity keeps the default identity, and refuses the file if only an import without the id of the first transfer has begun.
// The ledger cannot tell whether that import had this row, or an equal one with another id.
func (i *importer) selectIdentity(ctx context.Context) error {
	if i.ImportID != "" || i.report.TransferCount == 0 || !i.firstTransfer.hasUsableID() {
		return nil
	}
	for _, importID := range i.firstTransfer.listImportIDs() {
		isCommitted, err := i.isIndexCommitted(ctx, importID, 0)
		if isCommitted && importID != i.report.ImportID {
			i.addFault(newLineError(i.firstTransfer.line, "an import of an earlier release, or of a file without IDs, starts with an equal transfer, which may not be id=%.60q; "+
				"to continue that import, set --import-id=%s; if this row is not a copy, set --import-id=%s and --allow-equal-rows", i.firstTransfer.id, importID, i.report.ImportID))
		}
		if isCommitted || err != nil {
			return err
		}
	}
	return nil
}

// checkIdentity refuses AllowEqualRows and AllowRecurringRows under the default identity. A change of the first transfer gives
// the file another, and only the checks that they disable would then recognize its committed rows.
func (i *importer) checkIdentity(context.Context) error {
	if i.checksRecurringRows() || i.ImportID != "" || i.report.TransferCount == 0 {
		return nil
	}
	flag := "--allow-recurring-rows"
	if i.AllowEqualRows {
		flag = "--allow-equal-rows"
	}
	return fmt.Errorf("%s needs --import-id, or a change of the first transfer would post all rows again; "+
		"unless that transfer has changed since an earlier run, add --import-id=%s to this run and to all later ones", flag, i.report.ImportID)
}

// allowsSameTime reports whether the first new row of checked may follow lastEntry, which has the same time.
// It leaves the comparison of the rows to checkLaterTransfers, also if lastEntry is of this import: another's may precede it.
func (i *importer) allowsSameTime(ctx context.Context, checked *account, lastEntry *kaldenv1.Entry) (bool, error) {
	switch {
	case i.AllowEqualRows, i.ImportID != "":
		return true, nil
	case i.report.ExistingTransferCount == 0:
		return false, nil
	}
	signed, err := i.Ledger.GetEvidence(ctx, &kaldenv1.GetEvidenceRequest{TransferId: lastEntry.TransferId})
	if err != nil {
		return false, err
	}
	committed, err := evidence.ParseRecord(signed.Record)
	if err != nil || committed.RequestDigest != ledger.ComputeImportDigest(i.report.ImportID, uint64(checked.committedIndex)) {
		return false, err
	}
	return true, nil
}

// isIndexCommitted reports whether the import with importID has any transfer at index.
func (i *importer) isIndexCommitted(ctx context.Context, importID string, index int) (isCommitted bool, err error) {
	request := &kaldenv1.ImportTransfersRequest{
		ImportId: importID, StartIndex: uint64(index), Transfers: []*kaldenv1.ImportedTransfer{i.firstTransfer.transfer}, CompareOnly: true,
	}
	err = i.retryCall(ctx, func(ctx context.Context) error {
		return i.sendBatch(ctx, &batch{request: request, lines: []int{i.firstTransfer.line}})
	})
	if errors.Is(err, errUncommitted) {
		return false, nil
	}
	if _, differs := errors.AsType[*LineError](err); differs {
		return true, nil
	}
	return err == nil, err
}

// checkEnd refuses a file that lacks the last transfers that its import has committed.
func (i *importer) checkEnd(ctx context.Context) error {
	if i.report.TransferCount == 0 || i.report.ExistingTransferCount < i.report.TransferCount {
		return nil
	}
	isCommitted, err := i.isIndexCommitted(ctx, i.report.ImportID, i.report.TransferCount)
	if isCommitted {
		i.addFault(newLineError(i.lastTransferLine, "the file's transfers end here, but an earlier run has imported more of them; imported rows cannot be removed"))
	}
	return err
}

// checkOtherFormats refuses a file with whose first transfer an import has begun under another Location or DateOrder.
// checkStoredCopies misses such a file only if its export has also generated new external IDs.
func (i *importer) checkOtherFormats(ctx context.Context) error {
	first := i.firstTransfer.transfer
	if i.ImportID != "" || i.report.ExistingTransferCount > 0 || normalizeExternalID(first.GetExternalId()) == "" {
		return nil
	}
	// checkHistory has refused the file if the ledger has the transfer at a later time.
	labelsByTime, minTime := map[string][]string{}, first.OriginalTime
	for offset := minZoneOffset; offset <= maxZoneOffset; offset += zoneOffsetStep {
		for _, dateOrder := range [...]string{"dmy", "mdy"} {
			format, other := Format{Location: time.FixedZone("", int(offset.Seconds())), DateOrder: dateOrder}, i.firstTransfer
			if other.transfer = proto.CloneOf(first); format.parseDates(&other) == nil && other.time.Before(i.firstTransfer.time) {
				otherTime := other.transfer.OriginalTime
				labelsByTime[otherTime], minTime = append(labelsByTime[otherTime], listSameTimeLabels(other.transfer)...), min(minTime, otherTime)
			}
		}
	}
	shorter, _ := i.sortAccounts(first.Postings[0])
	if len(labelsByTime) == 0 || shorter.entryCount == 0 {
		return nil
	}
	hashes, copyIDs := hashEntries(first)[shorter.id], []uint64(nil)
	counterpartyIDs := convertTransfer(first).ListCounterparties(shorter.id)
	err := i.scanStatement(ctx, newEntryWindow(), statementScan{
		accountID: shorter.id, entryCount: shorter.entryCount,
		selectEntry: func(entry *kaldenv1.Entry) (isSelected, hasMore bool) {
			label := listSameTimeLabels(&kaldenv1.ImportedTransfer{Reference: entry.Reference, ValueDate: entry.ValueDate, OriginalTime: entry.OriginalTime})[0]
			isSelected = slices.Contains(labelsByTime[entry.OriginalTime], label) &&
				slices.ContainsFunc(entry.CounterpartyAccountIds, func(id string) bool { return slices.Contains(counterpartyIDs, id) })
			return isSelected, entry.OriginalTime >= minTime || isSameSecond(entry.OriginalTime, minTime)
		},
		visitTransfer: func(transferID uint64, stored *kaldenv1.ImportedTransfer) {
			if slices.ContainsFunc(hashEntries(stored)[shorter.id], func(hash entryHash) bool { return slices.Contains(hashes, hash) }) {
				copyIDs = append(copyIDs, transferID)
			}
		},
	})
	if status.Code(err) == codes.PermissionDenied {
		return fmt.Errorf("line %d may repeat, in another time zone or date order, a transfer of account %q that also has other accounts; use a credential that can read them or, "+
			"if the row is not a copy, set --import-id=%s: %w", i.firstTransfer.line, shorter.id, i.report.ImportID, err)
	}
	for index := 0; index < len(copyIDs) && err == nil && len(i.faults) == 0; index++ {
		err = i.retryCall(ctx, func(ctx context.Context) error { return i.checkImportStart(ctx, copyIDs[index]) })
	}
	return err
}

// checkImportStart adds a fault if transferID may be the first of its import. The digest has its position only within a segment.
func (i *importer) checkImportStart(ctx context.Context, transferID uint64) error {
	signed, err := i.Ledger.GetEvidence(ctx, &kaldenv1.GetEvidenceRequest{TransferId: transferID})
	if position, isValid := ledger.ParseImportDigest(signed.GetRequestDigest()); isValid && position.Offset == 0 {
		i.addFault(newLineError(i.firstTransfer.line, "an earlier import starts with this transfer and another external_id, as transfer_id=%d, at a time that another --time-zone or --date-order gives it; "+
			"if this row is not a copy of it, set --import-id=%s", transferID, i.report.ImportID))
	}
	return err
}
