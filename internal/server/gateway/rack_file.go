package gateway

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// rackFileName is beside config.Process.StateFile. Placement repeats its content, so an unreadable file is ignored.
const rackFileName = "preferred-racks.json"

type rackFile struct {
	ClusterID  string                   `json:"cluster_id"`
	Preference placement.RackPreference `json:"preference"`
}

func openRackFile(settings *config.Gateway, clusterID string, client *core.RecoveryClient) {
	var saved rackFile
	path := filepath.Join(filepath.Dir(settings.StateFile), rackFileName)
	if err := config.ReadJSON(path, &saved); err != nil || saved.ClusterID != clusterID {
		if saved = (rackFile{}); !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("ignoring a file that is unreadable or of another cluster", "path", path, "error", err)
		}
	}
	client.RestoreRackPreference(saved.Preference, func(preference placement.RackPreference) error {
		return config.WriteJSON(path, rackFile{clusterID, preference}, config.PublicMode)
	})
}
