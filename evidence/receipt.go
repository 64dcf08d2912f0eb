package evidence

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math"

	formatsproof "github.com/transparency-dev/formats/proof"
	"golang.org/x/mod/sumdb/tlog"
)

// receiptVersion is the first byte of a receipt's extra data.
const receiptVersion = 1

// Receipt is a verified proof that one record is in the log.
type Receipt struct {
	Leaf       Leaf
	Index      uint64
	Checkpoint Checkpoint
	// SignedCheckpoint is the note, with any cosignatures.
	SignedCheckpoint []byte
	// Certificate is that of the key that signed the record. It is nil for a key change.
	Certificate *KeyChange
}

// EncodeReceipt returns a C2SP tlog-proof for leaf, whose extra data holds leaf and the
// certificate of its signing key. certificate is nil for a key change.
func EncodeReceipt(leaf []byte, certificate *KeyChange, index uint64, proof tlog.RecordProof, signedCheckpoint []byte) []byte {
	encoded := formatsproof.TLogProof{Index: index, Checkpoint: signedCheckpoint}
	encoded.ExtraData = append(binary.BigEndian.AppendUint16([]byte{receiptVersion}, uint16(len(leaf))), leaf...)
	if certificate != nil {
		encoded.ExtraData = certificate.AppendBody(encoded.ExtraData)
	}
	for _, hash := range proof {
		encoded.Hashes = append(encoded.Hashes, hash)
	}
	return encoded.Marshal()
}

// OpenReceipt decodes the output of EncodeReceipt and verifies all of it against rootKey.
func OpenReceipt(data []byte, rootKey ed25519.PublicKey) (*Receipt, error) {
	var encoded formatsproof.TLogProof
	if err := encoded.Unmarshal(data); err != nil {
		return nil, fmt.Errorf("malformed receipt: %w", err)
	}
	input := decoder{rest: string(encoded.ExtraData)}
	input.readBoundedUvarint("version", receiptVersion, receiptVersion)
	leafLength := uint64(input.readByte("leaf_length"))<<8 | uint64(input.readByte("leaf_length"))
	leaf := []byte(input.readFixed("leaf", leafLength))
	receipt := &Receipt{Index: encoded.Index, SignedCheckpoint: encoded.Checkpoint}
	if input.rest != "" {
		receipt.Certificate = readKeyChange(&input)
	}
	err := input.finishDecoding()
	if err == nil {
		receipt.Leaf, err = ParseLeaf(leaf)
	}
	if err != nil {
		return nil, fmt.Errorf("malformed receipt: %w", err)
	}
	if receipt.Checkpoint, err = OpenCheckpoint(encoded.Checkpoint, rootKey); err != nil {
		return nil, err
	}
	err = cmp.Or(receipt.checkAuthor(rootKey), receipt.checkInclusion(leaf, encoded.Hashes), receipt.Leaf.CheckTimestamps(receipt.Checkpoint.Timestamp))
	if err != nil {
		return nil, fmt.Errorf("record %d (transfer %d): %w", receipt.Index, receipt.Leaf.TransferID, err)
	}
	return receipt, nil
}

func (r *Receipt) checkAuthor(rootKey ed25519.PublicKey) error {
	if r.Leaf.Type == TypeKeyChange {
		return r.Leaf.CheckKeyChange(rootKey)
	}
	if r.Certificate == nil || r.Certificate.GetKeyID() != r.Leaf.KeyID {
		return fmt.Errorf("the receipt has no certificate for key %s", r.Leaf.KeyID)
	}
	if err := r.Certificate.CheckCertificate(rootKey, PurposeRecords); err != nil {
		return err
	}
	return r.Leaf.CheckSignature(r.Certificate, nil)
}

func (r *Receipt) checkInclusion(leaf []byte, hashes [][tlog.HashSize]byte) error {
	proof := make(tlog.RecordProof, len(hashes))
	for index, hash := range hashes {
		proof[index] = hash
	}
	err := tlog.CheckRecord(proof, int64(r.Checkpoint.TreeSize), r.Checkpoint.RootHash, int64(min(r.Index, math.MaxInt64)), tlog.RecordHash(leaf))
	if err != nil {
		return fmt.Errorf("not included in the checkpoint of size %d, so nothing shows that it committed: %w", r.Checkpoint.TreeSize, err)
	}
	return nil
}
