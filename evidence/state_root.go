package evidence

import (
	"encoding/binary"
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
}

func (r *StateRoot) appendTo(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, r.CutoffTimestamp), r.RootHash[:]...)
}

func readStateRoot(input *decoder) *StateRoot {
	root := &StateRoot{CutoffTimestamp: input.readTimestamp("cutoff_timestamp")}
	copy(root.RootHash[:], input.readFixed("root_hash", tlog.HashSize))
	return root
}

// ComputeStateDigest returns the request digest of a TypeStateSecret or TypeStateRoot record. A log
// therefore has at most one secret, and one root per cutoff.
func (r *Record) ComputeStateDigest() [DigestSize]byte {
	if r.Type == TypeStateRoot {
		return computeDigest(TypeStateRoot, "", strconv.FormatUint(r.StateRoot.CutoffTimestamp, 10))
	}
	return computeDigest(TypeStateSecret, "", "")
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
