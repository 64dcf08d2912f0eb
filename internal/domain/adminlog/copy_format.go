package adminlog

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// maxMessageCopyCount bounds the copies in one copyMessage, each of which can have about 20 KB.
const maxMessageCopyCount = 64

// copyMessage follows protocol.FrameActionCopies as JSON.
type copyMessage struct {
	// A node saves the Copies of a gateway, and a gateway commits those of a node.
	Copies [][]byte `json:"copies,omitempty"`
	// SavedIDs answers the Copies of a gateway, once they are synced.
	SavedIDs []string `json:"saved_ids,omitempty"`
	// ReleasedIDs are the copies that a node may delete.
	ReleasedIDs []string `json:"released_ids,omitempty"`
	// IdleHolders are nodes that have copies, and that no gateway uses. The oracle's hosts pass them on to a gateway, which contacts them.
	IdleHolders []string `json:"idle_holders,omitempty"`
}

func (m copyMessage) encodeFrame() []byte {
	return append([]byte{protocol.FrameActionCopies}, protocol.EncodeJSON(m)...)
}

func decodeCopyFrame(frame []byte) (message copyMessage, err error) {
	err = json.Unmarshal(frame[1:], &message)
	return message, err
}

func computeCopyID(encoded []byte) string {
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:])
}

// encodeCopy returns the certificate of signer and a signed record of action. That has no request digest, so it is valid in no log.
func encodeCopy(signer *evidence.Signer, action PendingAction) []byte {
	action.Number = 1
	record := evidence.Record{Type: evidence.TypeAdminAction, Header: evidence.Header{KeyID: signer.GetKeyID(), Caller: action.Identity}, AdminAction: &action.AdminAction}
	return append(codec.AppendBytes(nil, signer.GetCertificate().AppendBody(nil)), signer.SignRecords([][]byte{evidence.AppendRecord(nil, &record)})[0]...)
}

// openCopy returns the action of a result of encodeCopy, and the key that has signed it, which rootKey must have certified.
func openCopy(encoded []byte, rootKey ed25519.PublicKey) (PendingAction, evidence.KeyID, error) {
	reader := codec.NewReader(encoded)
	certificate, err := evidence.ParseKeyChange(reader.ReadBytes())
	if err != nil {
		return PendingAction{}, 0, err
	}
	signed, record, err := evidence.ParseStored(reader.ReadFixed(reader.Len()))
	if err := errors.Join(err, certificate.CheckCertificate(rootKey, evidence.PurposeRecords)); err != nil {
		return PendingAction{}, 0, err
	}
	// A record of a log, such as that of another cluster with the same keys, has a request digest.
	if record.Type != evidence.TypeAdminAction || record.RequestDigest != [evidence.DigestSize]byte{} || !signed.VerifySignature(certificate.PublicKey) {
		return PendingAction{}, 0, errors.New("it is no pending action that the key of its certificate has signed")
	}
	record.AdminAction.Number = 0
	return PendingAction{Identity: record.Caller, AdminAction: *record.AdminAction}, certificate.GetKeyID(), nil
}
