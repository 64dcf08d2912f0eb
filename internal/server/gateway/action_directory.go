package gateway

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/config"
)

// actionDirectory is an adminlog.Store with one file per action. The first action creates it.
type actionDirectory string

type actionFile struct {
	Version int `json:"version"`
	adminlog.PendingAction
	// SHA256 is the result of computeActionDigest. The files of release b2df62df lack it.
	SHA256 *string `json:"sha256"`
}

func computeActionDigest(action adminlog.PendingAction) string {
	return config.GetDigest(protocol.EncodeJSON(action))
}

func newActionDirectory(settings *config.Gateway) actionDirectory {
	return actionDirectory(filepath.Join(filepath.Dir(settings.StateFile), "pending-admin-actions"))
}

// getPath returns a name that sorts like requestTime.
func (d actionDirectory) getPath(requestTime uint64) string {
	return filepath.Join(string(d), fmt.Sprintf("%020d.json", requestTime))
}

// loadActions fails for an unreadable file, whose action would otherwise never be recorded.
func (d actionDirectory) loadActions() (actions []adminlog.PendingAction, err error) {
	entries, err := os.ReadDir(string(d))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list the pending administrative actions: %w", err)
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue // A crash has left this temporary file.
		}
		var saved actionFile
		path := filepath.Join(string(d), entry.Name())
		err := config.ReadJSON(path, &saved)
		if err == nil && (path != d.getPath(saved.RequestTime) || saved.Identity == "" || saved.Method == "") {
			err = fmt.Errorf("%s has identity=%q, method=%q and request_time=%d, expected two names and the number in its file name", path, saved.Identity, saved.Method, saved.RequestTime)
		}
		if digest := computeActionDigest(saved.PendingAction); err == nil && saved.SHA256 != nil && *saved.SHA256 != digest {
			err = fmt.Errorf("%s is damaged: its action has sha256=%s, expected %q", path, digest, *saved.SHA256)
		}
		if err != nil {
			return nil, fmt.Errorf("load a pending administrative action; to start without its record, move the file away: %w", err)
		}
		actions = append(actions, saved.PendingAction)
	}
	return actions, nil
}

// SaveAction implements adminlog.Store.
func (d actionDirectory) SaveAction(action adminlog.PendingAction) error {
	if err := durable.MkdirAll(string(d), config.DirectoryMode); err != nil {
		return err
	}
	return config.WriteJSON(d.getPath(action.RequestTime), actionFile{config.FormatVersion, action, new(computeActionDigest(action))}, config.SecretMode)
}

// RemoveAction implements adminlog.Store.
func (d actionDirectory) RemoveAction(requestTime uint64) error {
	return durable.Remove(d.getPath(requestTime))
}
