package mvcc

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/tagged"
)

// The details of an entry are opaque. They pass from the prewrite to the end of the lock's value, and from there to the
// entry's row, so replicas store what the sender chose and never consult the cluster version.

// MaxDetailsSize bounds Entry.Details.
const MaxDetailsSize = 2048

// The tags of the optional fields of an Add, which follow its amount.
const tagDetails tagged.Tag = 1

// In a row, details follow the balance. Their first byte is detailsMarker plus their size, or plus longDetailsSize
// before the size as a uvarint. No profile, terms or timestamp starts with such a byte.
const (
	detailsMarker   = 0xc0
	longDetailsSize = 0x3f
)

func appendAddFields(buffer, details []byte) []byte {
	return tagged.NewWriter(buffer).AddBytes(tagDetails, details).FinishBlock()
}

func appendRowDetails(buffer, details []byte) []byte {
	switch {
	case len(details) == 0:
		return buffer
	case len(details) < longDetailsSize:
		return append(append(buffer, detailsMarker+byte(len(details))), details...)
	default:
		return codec.AppendBytes(append(buffer, detailsMarker+longDetailsSize), details)
	}
}

func readRowDetails(reader *codec.Reader) []byte {
	if reader.PeekUint8() < detailsMarker {
		return nil
	}
	if size := reader.ReadUint8() - detailsMarker; size < longDetailsSize {
		return reader.ReadFixed(int(size))
	}
	return reader.ReadBytes()
}
