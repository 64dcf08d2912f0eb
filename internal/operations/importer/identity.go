package importer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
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
	if !i.AllowRecurringRows && !i.AllowEqualRows || i.ImportID != "" || i.report.TransferCount == 0 {
		return nil
	}
	flag := "--allow-recurring-rows"
	if i.AllowEqualRows {
		flag = "--allow-equal-rows"
	}
	return fmt.Errorf("%s needs --import-id, or a change of the first transfer would post all rows again; "+
		"unless that transfer has changed since an earlier run, add --import-id=%s to this run and to all later ones", flag, i.report.ImportID)
}

// isIndexCommitted reports whether the import with importID has any transfer at index.
func (i *importer) isIndexCommitted(ctx context.Context, importID string, index int) (isCommitted bool, err error) {
	request := &kaldenv1.ImportTransfersRequest{
		ImportId: importID, StartIndex: uint64(index), Transfers: []*kaldenv1.ImportedTransfer{i.firstTransfer.transfer}, CompareOnly: true,
	}
	err = i.retryCall(ctx, func(ctx context.Context) error {
		return i.sendBatch(ctx, &batch{request: request, lines: []int{i.firstTransfer.line}, otherSourceIDs: []string{i.firstTransfer.transfer.SourceId}})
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
