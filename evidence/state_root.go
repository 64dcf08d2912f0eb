package evidence

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/mod/sumdb/tlog"
)

// StateRoot is the body of a TypeStateRoot record. Package statetree defines the hash.
type StateRoot struct {
	// CutoffTimestamp is the snapshot: RootHash covers exactly the records that committed at or before it.
	CutoffTimestamp uint64    `json:"cutoff_timestamp,string"`
	RootHash        tlog.Hash `json:"root_hash"`
	// ExternalIDRootHash is zero, or the root of a second tree whose entries also have their external IDs. The record has it in
	// the position of Header.Caller, where release b2df62df accepts any value, so it is no part of the body or of its fingerprint.
	ExternalIDRootHash tlog.Hash `json:"external_id_root_hash,omitzero"`
}

// HasExternalIDRoot reports whether ExternalIDRootHash is set.
func (r *StateRoot) HasExternalIDRoot() bool { return r.ExternalIDRootHash != tlog.Hash{} }

// FormatCallerField returns what the encoded record has in the position of Header.Caller.
func (r *StateRoot) FormatCallerField() string {
	if !r.HasExternalIDRoot() {
		return ""
	}
	return hex.EncodeToString(r.ExternalIDRootHash[:])
}

func (r *StateRoot) appendTo(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, r.CutoffTimestamp), r.RootHash[:]...)
}

func readStateRoot(input *decoder, callerField string) *StateRoot {
	root := &StateRoot{CutoffTimestamp: input.readTimestamp("cutoff_timestamp")}
	copy(root.RootHash[:], input.readFixed("root_hash", tlog.HashSize))
	decoded, _ := hex.DecodeString(callerField) // The comparison detects a failure.
	if copy(root.ExternalIDRootHash[:], decoded); root.FormatCallerField() != callerField {
		input.setError("caller=%.80q of a state root must be empty, or a hash in lowercase hexadecimal", callerField)
	}
	return root
}

// ComputeSecretDigest returns the request digest of a TypeStateSecret record. The secrets of a log have consecutive
// numbers from 1. Number 0 stands for the one secret without a number, which earlier releases use for all their roots.
func ComputeSecretDigest(number int) [DigestSize]byte {
	if number == 0 {
		return computeDigest(TypeStateSecret, "", "")
	}
	return computeDigest(TypeStateSecret, "", strconv.Itoa(number))
}

// ComputeStateDigest returns the request digest of a TypeStateSecret or TypeStateRoot record. A log therefore has one root
// per cutoff. A secret has its number only in RequestDigest, so that is the result unless it is zero.
func (r *Record) ComputeStateDigest() [DigestSize]byte {
	if r.Type == TypeStateRoot {
		return computeDigest(TypeStateRoot, "", strconv.FormatUint(r.StateRoot.CutoffTimestamp, 10))
	}
	return cmp.Or(r.RequestDigest, ComputeSecretDigest(0))
}

// CheckStateRecord returns an error if a TypeStateSecret or TypeStateRoot record is invalid by itself.
func (r *Record) CheckStateRecord() error {
	switch {
	case r.RequestDigest != r.ComputeStateDigest():
		return fmt.Errorf("request_digest=%x is not that of its %s", r.RequestDigest, r.Type)
	case r.Type == TypeStateSecret && r.Salt == [SaltSize]byte{}:
		return errors.New("it is a state_secret without a salt")
	case r.Type == TypeStateRoot && r.StateRoot.CutoffTimestamp >= r.TransferID:
		return fmt.Errorf("cutoff_timestamp=%d does not precede its transfer ID", r.StateRoot.CutoffTimestamp)
	}
	return nil
}
