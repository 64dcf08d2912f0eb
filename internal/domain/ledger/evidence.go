package ledger

import (
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

// NewGetEvidenceCall prepares the read of an operation's evidence record.
func NewGetEvidenceCall(request *kaldenv1.GetEvidenceRequest) Call[*kaldenv1.TransferEvidence] {
	transferID := request.GetTransferId()
	return &queryCall[txn.Evidence, *kaldenv1.TransferEvidence]{
		query: func(client *txn.Client, deadline time.Duration, done func(txn.Evidence, error)) {
			client.ReadEvidence(transferID, deadline, done)
		},
		convert: func(row txn.Evidence, err error) (*kaldenv1.TransferEvidence, error) {
			if errors.Is(err, txn.ErrNotFound) {
				return nil, status.Errorf(codes.NotFound, "transfer_id=%d does not identify a committed transfer", transferID)
			}
			if err != nil {
				return nil, convertError(err)
			}
			return convertEvidence(row)
		},
	}
}

func convertEvidence(row txn.Evidence) (*kaldenv1.TransferEvidence, error) {
	signed, record, err := evidence.ParseStored(row.Value)
	if err != nil {
		return nil, status.Errorf(codes.Internal, "decode evidence of transfer_id=%d: %v", row.StartTimestamp, err)
	}
	if record.Type != evidence.TypeTransfer && record.Hold == nil && record.GetHoldChange() == nil && record.Update == nil {
		return nil, status.Errorf(codes.NotFound, "transfer_id=%d identifies a record of type %s, not a transfer", row.StartTimestamp, record.Type)
	}
	response := &kaldenv1.TransferEvidence{
		Record:          signed.Record,
		Signature:       signed.Signature,
		BatchProof:      signed.BatchProof,
		KeyId:           record.KeyID.String(),
		CommitTimestamp: row.CommitTimestamp,
		TransferId:      record.TransferID,
		Caller:          record.Caller,
		RequestDigest:   record.RequestDigest[:],
		Postings:        convertPostings(record.Transfer.Postings),
		ValueDate:       record.Transfer.ValueDate,
		Reference:       record.Transfer.Reference,
		ExternalId:      record.Transfer.ExternalID,
	}
	if record.Update != nil {
		response.Reference = record.Update.Reference
	}
	return response, nil
}

func convertPostings(sources []evidence.Posting) []*kaldenv1.Posting {
	postings := newMessages[kaldenv1.Posting](len(sources))
	for index, posting := range postings {
		source := &sources[index]
		posting.DebitAccountId, posting.CreditAccountId = source.DebitAccountID, source.CreditAccountID
		posting.Amount, posting.Currency = source.Amount, source.Currency
	}
	return postings
}
