package apiserver

import (
	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// decodeSealedRecord sets the fields that record.Leaf holds.
func decodeSealedRecord(record *kaldenv1.SealedRecord) error {
	leaf, err := evidence.ParseLeaf(record.Leaf)
	if err != nil {
		return err
	}
	record.Type, record.TransferId, record.CommitTimestamp = leaf.Type.String(), leaf.TransferID, leaf.CommitTimestamp
	record.KeyId, record.Caller, record.RequestDigest = leaf.KeyID.String(), leaf.Caller, leaf.RequestDigest[:]
	record.ValueDate, record.Reference, record.ExternalId = leaf.Transfer.ValueDate, leaf.Transfer.Reference, leaf.Transfer.ExternalID
	record.SourceId = leaf.Transfer.SourceID
	for _, posting := range leaf.Transfer.Postings {
		record.Postings = append(record.Postings, &kaldenv1.Posting{
			DebitAccountId: posting.DebitAccountID, CreditAccountId: posting.CreditAccountID, Amount: posting.Amount, Currency: posting.Currency,
		})
	}
	record.Force, record.OriginalTime, record.Reverses = leaf.Transfer.Force, leaf.Transfer.OriginalTime, leaf.Transfer.Reverses
	switch opening, hold, update := &leaf.Opening, leaf.Hold, leaf.Update; {
	case leaf.Type == evidence.TypeOpening:
		record.Account = &kaldenv1.OpenAccountRequest{
			Id: opening.AccountID, Currency: opening.Currency, AllowNegative: opening.AllowNegative, OverdraftLimit: opening.OverdraftLimit, OriginalTime: opening.OriginalTime,
			OwnerId: opening.OwnerID,
		}
	case leaf.AdminAction != nil:
		record.AdminAction = convertAdminAction(&leaf)
	case hold != nil:
		record.Hold = &kaldenv1.CreateHoldRequest{
			DebitAccountId: hold.DebitAccountID, CreditAccountId: hold.CreditAccountID, Amount: hold.Amount, Currency: hold.Currency,
			TimeoutSeconds: hold.TimeoutSeconds, Reference: hold.Reference, ExternalId: hold.ExternalID,
		}
	case update != nil:
		record.Update = &kaldenv1.UpdateAccountRequest{
			Id: update.AccountID, OverdraftLimit: update.OverdraftLimit, Status: kaldenv1.Account_Status(update.Status), BlockedAmount: update.BlockedAmount, Reference: update.Reference,
		}
	case leaf.HoldUpdate != nil:
		record.HoldChange = convertHoldChange(&leaf.HoldUpdate.HoldChange, leaf.HoldUpdate.DebitAccountID)
	case leaf.Release != nil:
		record.HoldChange = convertHoldChange(&leaf.Release.HoldChange, leaf.Release.DebitAccountID)
	case leaf.Transfer.Capture != nil:
		record.HoldChange = convertHoldChange(&leaf.Transfer.Capture.HoldChange, leaf.Transfer.Postings[0].DebitAccountID)
	}
	return nil
}

func convertHoldChange(change *evidence.HoldChange, debitAccountID string) *kaldenv1.HoldChange {
	return &kaldenv1.HoldChange{
		HoldId: change.HoldID, DebitAccountId: debitAccountID, ReleasedAmount: change.Released, RemainingAmount: change.Remaining, CapturedAmount: change.Captured,
		UpdatedAmount: change.UpdatedAmount,
	}
}
