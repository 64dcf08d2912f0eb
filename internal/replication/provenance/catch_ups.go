package provenance

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/network/protocol"
)

// CatchUpSuffix follows Options.VolatileFile in the path of the catch-ups. Earlier releases ignore a volatile anchor that exceeds one sector.
const CatchUpSuffix = ".catch-ups"

// CatchUp states that one replica of an untrusted store has caught up since the machine started. The record of the
// volatile anchor has the length and checksum of the catch-ups. They only grow, and before that record changes,
// so the two files agree wherever the process stops.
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
	stored := readRecord(a.fs, a.path)
	content, err := ReadFile(a.fs, a.path+CatchUpSuffix)
	if err != nil || stored.Store != store || len(content) < int(stored.CatchUpBytes) {
		return nil
	}
	encoded := content[:stored.CatchUpBytes]
	catchUps := make([]CatchUp, len(encoded)/binary.Size(CatchUp{}))
	if _, err := binary.Decode(encoded, binary.BigEndian, catchUps); err != nil || crc32.ChecksumIEEE(encoded) != stored.CatchUpChecksum {
		return nil
	}
	return catchUps
}

// writeCatchUps stores all catch-ups for the next record. If that fails, the replicas that it adds are untrusted after a restart.
func (a *VolatileAnchor) writeCatchUps() {
	encoded, _ := binary.Append(nil, binary.BigEndian, a.catchUps) // It fails only for a type without a fixed size.
	file, err := a.fs.OpenReadWrite(a.path+CatchUpSuffix, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt(encoded, 0)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		slog.Warn("cannot record the replicas that have caught up, so they are untrusted after a restart", "path", a.path+CatchUpSuffix, "error", err)
		return
	}
	a.latest.CatchUpBytes, a.latest.CatchUpChecksum = uint32(len(encoded)), crc32.ChecksumIEEE(encoded)
}
