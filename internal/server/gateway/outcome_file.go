package gateway

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/server/config"
)

// outcomeFile carries the newest outcomes across an orderly restart, because a range recovery may need them. It holds
// header, the outcomes, and the SHA-256 of both. A gateway that cannot use it starts without them, as after a crash.
type outcomeFile struct {
	path, header string
}

func newOutcomeFile(settings *config.Gateway, clusterID config.ClusterID) outcomeFile {
	return outcomeFile{filepath.Join(filepath.Dir(settings.StateFile), "recent-outcomes"), "kalden recent outcomes v1 " + string(clusterID) + "\n"}
}

// loadOutcomes also deletes the file, which has records of the ledger. Call it before the loop runs.
func (f outcomeFile) loadOutcomes(client *txn.Client) {
	content, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return
	} else if err == nil {
		checked := content[:max(len(content)-sha256.Size, 0)]
		encoded, hasHeader := bytes.CutPrefix(checked, []byte(f.header))
		if err = errors.New("it is damaged, or of another cluster or release"); hasHeader && sha256.Sum256(checked) == [sha256.Size]byte(content[len(checked):]) {
			err = client.InheritOutcomes(encoded)
		}
	}
	if err = errors.Join(err, os.Remove(f.path)); err != nil {
		slog.Warn("cannot take over the newest outcomes of the previous process", "path", f.path, "error", err)
	}
}

// saveOutcomes must follow the end of the loop.
func (f outcomeFile) saveOutcomes(client *txn.Client) {
	content := client.AppendRecentOutcomes([]byte(f.header))
	if len(content) == len(f.header) {
		return
	}
	checksum := sha256.Sum256(content)
	if err := durable.WriteFile(f.path, append(content, checksum[:]...), config.SecretMode); err != nil {
		slog.Warn("cannot save the newest outcomes for a range recovery", "path", f.path, "error", err)
	}
}
