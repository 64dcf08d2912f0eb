package backupformat

import (
	"encoding/json"
	"fmt"

	"github.com/kalden/kalden/evidence/tiles"
)

// Base is the snapshot at which a partial backup begins, because its cluster lacked the earlier history. Such a backup
// has no bundle that ends by TreeSize, and no refusal or cancellation that started by Timestamp. The backup from which
// that cluster was restored has them.
type Base struct {
	Timestamp uint64 `json:"timestamp,string"`
	TreeSize  uint64 `json:"tree_size,string"`
}

// BaseExport is the JSON in kaldenv1.PrepareBackupResponse.Base: the files of an export at Base that tiles.Export needs to extend it.
type BaseExport struct {
	Base
	SignedCheckpoint []byte `json:"checkpoint"`
	// PartialTiles has the content of each of tiles.ListPartialTiles.
	PartialTiles [][]byte `json:"partial_tiles"`
}

// DecodeBaseExport decodes kaldenv1.PrepareBackupResponse.Base.
func DecodeBaseExport(encoded []byte) (decoded BaseExport, err error) {
	if err = json.Unmarshal(encoded, &decoded); err == nil && len(decoded.PartialTiles) != len(tiles.ListPartialTiles(decoded.TreeSize)) {
		err = fmt.Errorf("the base of the backup has %d partial tiles for tree_size=%d", len(decoded.PartialTiles), decoded.TreeSize)
	}
	return decoded, err
}

// WriteToStore writes the checkpoint last.
func (e *BaseExport) WriteToStore(store tiles.Store) error {
	for index, tile := range tiles.ListPartialTiles(e.TreeSize) {
		if err := store.WriteFile(tile.GetPath(), e.PartialTiles[index]); err != nil {
			return err
		}
	}
	return store.WriteFile(tiles.CheckpointPath, e.SignedCheckpoint)
}
