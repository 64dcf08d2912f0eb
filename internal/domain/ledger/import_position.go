package ledger

import (
	"encoding/binary"

	"github.com/kalden/kalden/internal/kv/txn"
)

// ImportPosition is what the request digest of an imported transfer shows of its index.
type ImportPosition struct {
	SegmentHash [txn.ChainPrefixSize]byte
	Offset      int
}

// ParseImportDigest inverts a part of ComputeImportDigest. isValid is also true for one in 16 other digests.
func ParseImportDigest(digest []byte) (position ImportPosition, isValid bool) {
	if len(digest) != len(txn.Digest{}) {
		return position, false
	}
	position = ImportPosition{[txn.ChainPrefixSize]byte(digest), int(binary.BigEndian.Uint16(digest[txn.ChainPrefixSize:]))}
	return position, position.Offset < importSegmentSize
}

// EndsSegment reports whether the next transfer of the import has offset 0.
func (p ImportPosition) EndsSegment() bool { return p.Offset == importSegmentSize-1 }
