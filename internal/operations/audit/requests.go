package audit

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// newRequestFact returns the request row that committed with leaf. Two records of one request key
// imply two rows, of which the table can hold one, so a key that has paid twice is a mismatch too.
func newRequestFact(leaf *evidence.Leaf) fact {
	return fact{
		kind: factRequest, outcome: kaldenv1.Outcome_COMMITTED, requestDigest: string(leaf.RequestDigest[:]), fingerprint: computeFingerprint(leaf),
		transferID: leaf.TransferID, position: leaf.CommitTimestamp,
	}
}

// computeFingerprint follows the stored format, independently of the code that writes the rows.
func computeFingerprint(leaf *evidence.Leaf) string {
	input := append([]byte("kalden fingerprint v1\n"), byte(leaf.Type))
	switch transfer := &leaf.Transfer; {
	case leaf.Type == evidence.TypeKeyChange:
		hash := sha256.Sum256(leaf.KeyChange.AppendBody(nil))
		return string(hash[:])
	case leaf.Release != nil:
		input = binary.BigEndian.AppendUint64(input, leaf.Release.HoldID)
	case leaf.HoldUpdate != nil:
		input = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(input, leaf.HoldUpdate.HoldID), uint64(leaf.HoldUpdate.UpdatedAmount))
	case transfer.Capture != nil:
		input = appendBool(binary.BigEndian.AppendUint64(append(input, 0, 'c'), transfer.Capture.HoldID), transfer.Capture.IsFinal)
		if !transfer.Capture.IsRemainder {
			input = binary.BigEndian.AppendUint64(input, uint64(transfer.Postings[0].Amount))
		}
	case transfer.Reverses != 0:
		reversal := transfer.GetReversal()
		if amounts := reversal.Amounts.AppendEncoding(nil); len(amounts) > 0 {
			input = append(binary.AppendUvarint(append(input, 0, 'a'), uint64(len(amounts))), amounts...)
		}
		if reversal.HasValueDate {
			input = append(binary.AppendUvarint(append(input, 0, 'd'), uint64(len(transfer.ValueDate))), transfer.ValueDate...)
		}
		input = append(appendBool(binary.BigEndian.AppendUint64(append(input, 0, 'r'), transfer.Reverses), transfer.Force), transfer.Reference...)
	default:
		input = leaf.AppendBody(input)
	}
	hash := sha256.Sum256(input)
	return "\x01" + string(hash[:15])
}

func appendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

func convertRequest(request *kaldenv1.AuditRequest) fact {
	return fact{
		kind: factRequest, outcome: request.Outcome, requestDigest: string(request.RequestDigest), fingerprint: string(request.Fingerprint),
		reason: string(request.Reason), transferID: request.TransferId, position: request.CommitTimestamp,
	}
}

// scanRequests reads the request table. The log lacks refusals and cancellations, so their copies imply those rows.
func (a *auditor) scanRequests(ctx context.Context, report *Report, visit func(fact, int)) error {
	err := scanSegments(ctx, a, a.listWholeScans(), a.Client.ScanRequestCopies, (*kaldenv1.ScanRequestsResponse).GetRequests, func(_ int, request *kaldenv1.AuditRequest) {
		visit(convertRequest(request), expectedWeight)
	})
	if err != nil {
		return err
	}
	return a.scanRequestTable(ctx, a.listWholeScans(), report, visit)
}

func (a *auditor) scanRequestTable(ctx context.Context, scans []*kaldenv1.AuditScanRequest, report *Report, visit func(fact, int)) error {
	return scanSegments(ctx, a, scans, a.Client.ScanRequests, (*kaldenv1.ScanRequestsResponse).GetRequests, func(_ int, request *kaldenv1.AuditRequest) {
		report.RequestCount++
		visit(convertRequest(request), storedWeight)
	})
}
