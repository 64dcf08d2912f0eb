package evidence

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"math"

	formatslog "github.com/transparency-dev/formats/log"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

// checkpointExtension is the format of the extension lines of a checkpoint.
const checkpointExtension = "kalden-v1 timestamp %d\nkalden-v1 certificate %s\n"

// Checkpoint is the content of a signed C2SP checkpoint.
type Checkpoint struct {
	TreeSize uint64
	RootHash tlog.Hash
	// Timestamp is the snapshot: the tree holds exactly the records committed at or before it.
	Timestamp uint64
	// Certificate is that of the key that signed the checkpoint.
	Certificate *KeyChange
}

// GetOrigin returns the name of the log of rootKey, which is the first line of its checkpoints.
func GetOrigin(rootKey ed25519.PublicKey) string {
	digest := sha256.Sum256(rootKey)
	return fmt.Sprintf("kalden/%x", digest[:16])
}

// GetVerifierKey returns the signed-note verifier key for checkpoints signed by the certified key.
// Generic transparency log tools need it.
func (c *KeyChange) GetVerifierKey() string {
	key, _ := note.NewEd25519VerifierKey(GetOrigin(c.RootKey), c.PublicKey) // Fails only for a wrong key length.
	return key
}

func (c *KeyChange) newNoteVerifier() note.Verifier {
	verifier, _ := note.NewVerifier(c.GetVerifierKey()) // Accepts every output of NewEd25519VerifierKey for an origin.
	return verifier
}

// noteSigner implements note.Signer, with the name and key hash of its verifier.
type noteSigner struct {
	note.Verifier
	privateKey ed25519.PrivateKey
}

func (s noteSigner) Sign(message []byte) ([]byte, error) {
	return ed25519.Sign(s.privateKey, message), nil
}

// SignCheckpoint returns the signed note for a tree that holds the records committed up to timestamp.
func (s *Signer) SignCheckpoint(treeSize uint64, rootHash tlog.Hash, timestamp uint64) []byte {
	text := formatslog.Checkpoint{Origin: GetOrigin(s.certificate.RootKey), Size: treeSize, Hash: rootHash[:]}.Marshal()
	text = fmt.Appendf(text, checkpointExtension, timestamp, base64.StdEncoding.EncodeToString(s.certificate.AppendBody(nil)))
	signed, err := note.Sign(&note.Note{Text: string(text)}, noteSigner{s.certificate.newNoteVerifier(), s.privateKey})
	if err != nil {
		panic(fmt.Sprintf("sign checkpoint %q: %v", text, err))
	}
	return signed
}

// OpenCheckpoint decodes a signed note and checks that a key certified by rootKey signed it.
func OpenCheckpoint(signed []byte, rootKey ed25519.PublicKey) (Checkpoint, error) {
	checkpoint, err := parseCheckpoint(signed)
	if err == nil {
		err = checkpoint.Certificate.CheckCertificate(rootKey, PurposeCheckpoints)
	}
	if err == nil {
		_, _, _, err = formatslog.ParseCheckpoint(signed, GetOrigin(rootKey), checkpoint.Certificate.newNoteVerifier())
	}
	if err != nil {
		return Checkpoint{}, fmt.Errorf("invalid checkpoint: %w", err)
	}
	return checkpoint, nil
}

func parseCheckpoint(signed []byte) (Checkpoint, error) {
	separatorIndex := bytes.LastIndex(signed, []byte("\n\n"))
	if separatorIndex < 0 {
		return Checkpoint{}, errors.New("no signature follows the text")
	}
	var common formatslog.Checkpoint
	extension, err := common.Unmarshal(signed[:separatorIndex+1])
	if err != nil {
		return Checkpoint{}, err
	}
	if len(common.Hash) != tlog.HashSize || common.Size > math.MaxInt64/4 {
		return Checkpoint{}, fmt.Errorf("tree size=%d or root hash=%x is malformed", common.Size, common.Hash)
	}
	checkpoint := Checkpoint{TreeSize: common.Size, RootHash: tlog.Hash(common.Hash)}
	var certificateText string
	if _, err := fmt.Sscanf(string(extension), checkpointExtension, &checkpoint.Timestamp, &certificateText); err != nil {
		return Checkpoint{}, fmt.Errorf("extension lines are not those of version 1: %w", err)
	}
	certificate, err := base64.StdEncoding.DecodeString(certificateText)
	if err != nil {
		return Checkpoint{}, fmt.Errorf("certificate: %w", err)
	}
	checkpoint.Certificate, err = ParseKeyChange(certificate)
	return checkpoint, err
}

// CheckConsistency returns an error unless proof shows that later extends earlier.
func CheckConsistency(earlier, later Checkpoint, proof tlog.TreeProof) error {
	if earlier.TreeSize > later.TreeSize {
		return fmt.Errorf("tree size fell from %d to %d", earlier.TreeSize, later.TreeSize)
	}
	if earlier.TreeSize == 0 {
		return nil
	}
	if err := tlog.CheckTree(proof, int64(later.TreeSize), later.RootHash, int64(earlier.TreeSize), earlier.RootHash); err != nil {
		return fmt.Errorf("tree of size %d does not extend tree of size %d: %w", later.TreeSize, earlier.TreeSize, err)
	}
	return nil
}
