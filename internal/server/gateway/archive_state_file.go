package gateway

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/server/config"
)

// archiveStateFile carries the state of the archive repair across a restart during which the journal's range is unavailable.
type archiveStateFile struct {
	path      string
	clusterID config.ClusterID
}

// savedStateNames differ in more than one bit, so a damaged file names no state.
var savedStateNames = map[txn.ArchiveState]string{
	txn.ArchiveComplete: "complete", txn.ArchiveUnderReview: "under_review", txn.ArchiveUnderRepair: "under_repair", txn.ArchiveUnchecked: "unchecked",
	txn.ArchiveUnderVerifiedReview: "under_verified_review", txn.ArchiveUnderTrustedReview: "under_trusted_review",
}

func newArchiveStateFile(settings *config.Gateway, clusterID config.ClusterID) archiveStateFile {
	return archiveStateFile{filepath.Join(filepath.Dir(settings.StateFile), "archive-state"), clusterID}
}

func (f archiveStateFile) formatState(state txn.ArchiveState) string {
	return fmt.Sprintf("cluster_id=%s state=%s\n", f.clusterID, savedStateNames[state])
}

// loadState returns txn.ArchiveUnknown if the file is missing, unreadable, or of another cluster.
func (f archiveStateFile) loadState() txn.ArchiveState {
	content, err := os.ReadFile(f.path)
	for state := range savedStateNames {
		if err == nil && string(content) == f.formatState(state) {
			return state
		}
	}
	return txn.ArchiveUnknown
}

func (f archiveStateFile) saveState(state txn.ArchiveState) {
	if err := durable.WriteFile(f.path, []byte(f.formatState(state)), config.SecretMode); err != nil {
		slog.Warn("cannot save the state of the archive repair", "path", f.path, "error", err)
	}
}
