package evidence

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"time"
)

// keyChangeDomain precedes a key change in the message that the root key signs.
const keyChangeDomain = "kalden key change v1\n"

// RevocationDelay bounds how long a gateway can be unaware of a revocation without Record.IsImmediate, which only
// earlier releases write. A record is invalid if its transfer ID exceeds that revocation's commit timestamp by more.
const RevocationDelay = uint64(time.Hour)

// RevocationCommitDelay is the same bound for a record's commit timestamp, which the holder of the key
// cannot choose. Gateways stay within RevocationDelay. The first release bounded only the transfer
// ID, so its logs need another 24 hours, the longest timeout of a call.
const RevocationCommitDelay = RevocationDelay + uint64(24*time.Hour)

// KeyID is the first 8 bytes of the SHA-256 hash of a public key.
type KeyID uint64

// ComputeKeyID returns the ID of publicKey.
func ComputeKeyID(publicKey ed25519.PublicKey) KeyID {
	digest := sha256.Sum256(publicKey)
	return KeyID(binary.BigEndian.Uint64(digest[:]))
}

// ParseKeyID decodes a key ID written by String.
func ParseKeyID(text string) (KeyID, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("key_id=%q is not an unsigned 64-bit decimal integer", text)
	}
	return KeyID(value), nil
}

// String returns the ID in decimal, as the API writes every 64-bit ID.
func (id KeyID) String() string { return strconv.FormatUint(uint64(id), 10) }

// Purpose states what a key may sign.
type Purpose byte

// Key purposes.
const (
	PurposeRecords     Purpose = 1
	PurposeCheckpoints Purpose = 2
)

// String returns the name of the purpose in the API.
func (p Purpose) String() string {
	if p == PurposeCheckpoints {
		return "checkpoints"
	}
	return "records"
}

// KeyAction is what a key change does.
type KeyAction byte

// Key actions.
const (
	ActionCertify KeyAction = 1
	ActionRevoke  KeyAction = 2
	// ActionEndorse lifts RevocationCommitDelay for the records that committed by KeyChange.EndorsedTimestamp. After a
	// clock jump the first release could write such a record, and its bytes do not tell it from a forgery.
	ActionEndorse KeyAction = 3
)

// String returns the name of the action in the API.
func (a KeyAction) String() string {
	switch a {
	case ActionRevoke:
		return "revoke"
	case ActionEndorse:
		return "endorse"
	default:
		return "certify"
	}
}

// KeyChange is a statement of the root key: a certificate, a revocation or an endorsement. Values that this
// package returns have a valid signature by RootKey, which the caller compares with the key it trusts.
type KeyChange struct {
	Action    KeyAction
	Purpose   Purpose
	RootKey   ed25519.PublicKey
	PublicKey ed25519.PublicKey
	// Name identifies the holder of the key, such as a gateway.
	Name string
	// EndorsedTimestamp is set only with ActionEndorse. It precedes the commit of the endorsement.
	EndorsedTimestamp uint64
	Signature         []byte
}

// GenerateKey returns a new key from the system's random number generator.
func GenerateKey() ed25519.PrivateKey {
	_, privateKey, _ := ed25519.GenerateKey(nil) // Cannot fail with the default generator.
	return privateKey
}

// DeriveKey returns a key that depends only on seed. It is for tests and simulations.
func DeriveKey(seed string) ed25519.PrivateKey {
	digest := sha256.Sum256([]byte(seed))
	return ed25519.NewKeyFromSeed(digest[:])
}

// GetPublicKey returns the public half of privateKey.
func GetPublicKey(privateKey ed25519.PrivateKey) ed25519.PublicKey {
	return bytes.Clone(privateKey[ed25519.SeedSize:])
}

// CertifyKey returns a signer for privateKey with a certificate by rootKey.
func CertifyKey(rootKey, privateKey ed25519.PrivateKey, purpose Purpose, name string) *Signer {
	change := KeyChange{Action: ActionCertify, Purpose: purpose, PublicKey: GetPublicKey(privateKey), Name: name}
	return &Signer{privateKey: privateKey, certificate: change.signWith(rootKey), keyID: change.GetKeyID()}
}

// RevokeKey returns the revocation, by rootKey, of the key in certificate.
func RevokeKey(rootKey ed25519.PrivateKey, certificate *KeyChange) *KeyChange {
	change := *certificate
	change.Action = ActionRevoke
	return change.signWith(rootKey)
}

// EndorseRecords returns the statement of rootKey that the records of the key in certificate are genuine up to commitTimestamp.
func EndorseRecords(rootKey ed25519.PrivateKey, certificate *KeyChange, commitTimestamp uint64) *KeyChange {
	change := *certificate
	change.Action, change.EndorsedTimestamp = ActionEndorse, commitTimestamp
	return change.signWith(rootKey)
}

func (c *KeyChange) signWith(rootKey ed25519.PrivateKey) *KeyChange {
	c.RootKey = GetPublicKey(rootKey)
	c.Signature = ed25519.Sign(rootKey, c.appendStatement([]byte(keyChangeDomain)))
	return c
}

// GetKeyID returns the ID of the key that is certified or revoked.
func (c *KeyChange) GetKeyID() KeyID { return ComputeKeyID(c.PublicKey) }

// CheckIssuer returns an error unless rootKey issued the change.
func (c *KeyChange) CheckIssuer(rootKey ed25519.PublicKey) error {
	if !c.RootKey.Equal(rootKey) {
		return fmt.Errorf("key %s was issued by root key %s, expected root key %s",
			c.GetKeyID(), ComputeKeyID(c.RootKey), ComputeKeyID(rootKey))
	}
	return nil
}

// CheckCertificate returns an error unless the change is a certificate by rootKey for purpose.
func (c *KeyChange) CheckCertificate(rootKey ed25519.PublicKey, purpose Purpose) error {
	if c.Action != ActionCertify || c.Purpose != purpose {
		return fmt.Errorf("key %s has action=%s purpose=%s, expected a certificate with purpose=%s",
			c.GetKeyID(), c.Action, c.Purpose, purpose)
	}
	return c.CheckIssuer(rootKey)
}

func (c *KeyChange) appendStatement(buffer []byte) []byte {
	buffer = append(append(buffer, byte(c.Action), byte(c.Purpose)), c.RootKey...)
	buffer = appendString(append(buffer, c.PublicKey...), c.Name)
	if c.Action == ActionEndorse {
		buffer = binary.BigEndian.AppendUint64(buffer, c.EndorsedTimestamp)
	}
	return buffer
}

// AppendBody appends the canonical encoding of the change, including its signature.
func (c *KeyChange) AppendBody(buffer []byte) []byte {
	return append(c.appendStatement(buffer), c.Signature...)
}

// ComputeKeyChangeDigest returns the request digest of ActionCertify or ActionRevoke on keyID. Each key therefore has at
// most one certificate and one revocation in the log.
func ComputeKeyChangeDigest(action KeyAction, keyID KeyID) [DigestSize]byte {
	return computeDigest(TypeKeyChange, action.String(), keyID.String())
}

// ComputeDigest returns the request digest of the change.
func (c *KeyChange) ComputeDigest() [DigestSize]byte {
	if c.Action == ActionEndorse {
		return computeDigest(TypeKeyChange, c.Action.String(), fmt.Sprintf("%s %d", c.GetKeyID(), c.EndorsedTimestamp))
	}
	return ComputeKeyChangeDigest(c.Action, c.GetKeyID())
}

// RevokesRecordKey reports whether the change is the revocation of a key that signs records.
func (c *KeyChange) RevokesRecordKey() bool {
	return c.Action == ActionRevoke && c.Purpose == PurposeRecords
}

// AppendStored appends the stored form of the record that puts the change into the log. If RevokesRecordKey,
// that has Record.IsImmediate, so the caller must first stop every holder of the key from committing.
func (c *KeyChange) AppendStored(buffer []byte, transferID uint64, caller string) []byte {
	header := Header{KeyID: c.GetKeyID(), TransferID: transferID, RequestDigest: c.ComputeDigest(), Caller: caller}
	stored := c.AppendBody(header.appendTo(append(buffer, byte(SchemeRoot)), TypeKeyChange))
	if c.RevokesRecordKey() {
		stored[len(buffer)+1] = ImmediateRevocationVersion
	}
	return stored
}

// ParseKeyChange decodes the output of AppendBody and checks its signature.
func ParseKeyChange(data []byte) (*KeyChange, error) {
	input := decoder{rest: string(data)}
	change := readKeyChange(&input)
	if err := input.finishDecoding(); err != nil {
		return nil, fmt.Errorf("malformed key change: %w", err)
	}
	return change, nil
}

func readKeyChange(input *decoder) *KeyChange {
	change := &KeyChange{
		Action:    KeyAction(input.readBoundedUvarint("action", uint64(ActionCertify), uint64(ActionEndorse))),
		Purpose:   Purpose(input.readBoundedUvarint("purpose", uint64(PurposeRecords), uint64(PurposeCheckpoints))),
		RootKey:   []byte(input.readFixed("root_key", ed25519.PublicKeySize)),
		PublicKey: []byte(input.readFixed("public_key", ed25519.PublicKeySize)),
		Name:      input.readString("name"),
	}
	if change.Action == ActionEndorse {
		if change.EndorsedTimestamp = input.readTimestamp("endorsed_timestamp"); change.Purpose != PurposeRecords {
			input.setError("action=endorse needs purpose=records, not %s", change.Purpose)
		}
	}
	change.Signature = []byte(input.readFixed("root_signature", ed25519.SignatureSize))
	if input.err == nil && !ed25519.Verify(change.RootKey, change.appendStatement([]byte(keyChangeDomain)), change.Signature) {
		input.setError("root_signature for key %s is invalid", change.GetKeyID())
	}
	return change
}
