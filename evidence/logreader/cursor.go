package logreader

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
)

// An encoded cursor is its version, the size and the subtrees of its tree, and a checksum, which tells a damaged cursor from another log's.
const (
	cursorVersion     = 2 // A cursor of the feed has version 1, and only the root hash.
	cursorHeaderBytes = 1 + 8
)

// Cursor is a position in the log. It holds the Merkle tree of the records before it, so it is valid in every
// cluster and export that starts with those records. The zero value is the start of the log.
type Cursor struct{ evidence.Tree }

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) {
	encoded := append(binary.BigEndian.AppendUint64([]byte{cursorVersion}, c.Size), tiles.EncodeHashes(c.Subtrees)...)
	return base64.RawURLEncoding.AppendEncode(nil, binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) error {
	encoded, err := base64.RawURLEncoding.AppendDecode(nil, text)
	checksumOffset := len(encoded) - crc32.Size
	if err != nil || checksumOffset < cursorHeaderBytes || encoded[0] != cursorVersion ||
		binary.BigEndian.Uint32(encoded[checksumOffset:]) != crc32.ChecksumIEEE(encoded[:checksumOffset]) ||
		checksumOffset != cursorHeaderBytes+bits.OnesCount64(binary.BigEndian.Uint64(encoded[1:]))*tlog.HashSize {
		return fmt.Errorf("cursor=%.80q is not a cursor of a log reader, or was altered", text)
	}
	c.Tree = evidence.Tree{Size: binary.BigEndian.Uint64(encoded[1:])}
	for hash := range slices.Chunk(encoded[cursorHeaderBytes:checksumOffset], tlog.HashSize) {
		c.Subtrees = append(c.Subtrees, tlog.Hash(hash))
	}
	return nil
}
