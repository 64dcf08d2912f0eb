package gateway

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/config"
)

// exclusionFileName is beside config.Process.StateFile, which an older binary would reject with a further field.
const exclusionFileName = "excluded-stores.json"

type exclusionFile struct {
	Version int                `json:"version"`
	Stores  []protocol.StoreID `json:"stores"`
}

// openExclusionFile fails for an unreadable file, without which the gateway could serve the history of excluded stores.
func openExclusionFile(settings *config.Gateway, restore func(saved []protocol.StoreID, save func([]protocol.StoreID) error)) error {
	path := filepath.Join(filepath.Dir(settings.StateFile), exclusionFileName)
	var saved exclusionFile
	if err := config.ReadJSON(path, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	restore(saved.Stores, func(stores []protocol.StoreID) error {
		return config.WriteJSON(path, exclusionFile{config.FormatVersion, stores}, config.PublicMode)
	})
	return nil
}
