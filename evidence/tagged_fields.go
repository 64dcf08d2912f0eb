package evidence

import "github.com/kalden/kalden/internal/base/tagged"

// The tags of the optional fields of records. Each is valid only in the record types that readTaggedFields reads it for.
const (
	tagOwnerID tagged.Tag = iota + 1
	tagExternalID
	tagReversalAmounts
	tagReversalRemaining
	tagReversalIndex
	tagPreviousReversalID
	tagHasValueDate
	tagUpdatedAmount
	tagBlockedAmount
	tagUpdateReference
	tagSourceID
)

// taggedFields holds the tagged fields of a record until its body is decoded.
type taggedFields struct {
	ownerID, externalID, updateReference, sourceID string
	reversal                                       reversalFields
	// blockedAmount is 1 above AccountUpdate.BlockedAmount, because a field cannot be zero.
	updatedAmount, blockedAmount uint64
}

// readTaggedFields requires a block of tagged fields.
func (d *decoder) readTaggedFields(recordType RecordType) (values taggedFields) {
	if !tagged.HasBlock(d.rest) {
		d.setError("version=%d requires tagged fields", TaggedRecordVersion)
	}
	fields := tagged.NewReader(d.rest)
	switch recordType {
	case TypeOpening:
		values.ownerID = fields.ReadString(tagOwnerID)
	case TypeTransfer:
		values.externalID, values.reversal, values.updatedAmount = fields.ReadString(tagExternalID), readReversalFields(&fields), fields.ReadUint(tagUpdatedAmount)
		values.sourceID = fields.ReadString(tagSourceID)
	case TypeHold:
		values.externalID = fields.ReadString(tagExternalID)
	case TypeVoid, TypeExpiry, TypeHoldUpdate:
		values.updatedAmount = fields.ReadUint(tagUpdatedAmount)
	case TypeAccountUpdate:
		values.blockedAmount, values.updateReference = fields.ReadUint(tagBlockedAmount), fields.ReadString(tagUpdateReference)
	}
	var err error
	if d.rest, err = fields.FinishBlock(); err != nil {
		d.setError("%w", err)
	}
	return values
}
