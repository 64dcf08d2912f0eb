package provenance

import (
	"encoding/binary"
	"hash/crc32"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/network/protocol"
)

// CatchUp states that one replica of an untrusted store has caught up since the machine started. The catch-ups follow
// the record of the volatile anchor, which has their length and checksum. They are only appended, and before that
// record changes, so the file is valid wherever the process stops.
type CatchUp struct {
	RangeID   protocol.RangeID
	ReplicaID protocol.ReplicaID
	// AppliedIndex is at least the index at which the replica caught up.
	AppliedIndex uint64
}

// ReadCatchUps returns the catch-ups of store, or none if they are damaged.
// They hold only for a log that ends at the result of ReadCounter.
func (a *VolatileAnchor) ReadCatchUps(store protocol.StoreID) []CatchUp {
	if a.path == "" {
		return nil
	}
	content, err := ReadFile(a.fs, a.path)
	stored := decodeRecord(content)
	if err != nil || stored.Store != store || len(content) < sectorSize+int(stored.CatchUpBytes) {
		return nil
	}
	encoded := content[sectorSize:][:stored.CatchUpBytes]
	catchUps := make([]CatchUp, len(encoded)/binary.Size(CatchUp{}))
	if _, err := binary.Decode(encoded, binary.BigEndian, catchUps); err != nil || crc32.ChecksumIEEE(encoded) != stored.CatchUpChecksum {
		return nil
	}
	return catchUps
}

// appendCatchUps omits catchUps if the file cannot grow. Their replicas are then untrusted after a restart.
func (a *VolatileAnchor) appendCatchUps(file vfs.File, catchUps []CatchUp) {
	encoded, _ := binary.Append(nil, binary.BigEndian, catchUps) // It fails only for a type without a fixed size.
	if _, err := file.WriteAt(encoded, int64(sectorSize+len(a.encodedCatchUps))); err != nil {
		slog.Warn("cannot record the replicas that have caught up, so they are untrusted after a restart", "path", a.path, "error", err)
		return
	}
	a.encodedCatchUps = append(a.encodedCatchUps, encoded...)
	a.latest.CatchUpBytes, a.latest.CatchUpChecksum = uint32(len(a.encodedCatchUps)), crc32.ChecksumIEEE(a.encodedCatchUps)
}
