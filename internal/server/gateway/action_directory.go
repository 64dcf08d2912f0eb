package gateway

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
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

// actionDirectory is an adminlog.Store with two files per action. The first action creates it.
type actionDirectory struct {
	path string
	// key is the content of the gateway's signing key file.
	key []byte
}

type actionFile struct {
	Version int `json:"version"`
	adminlog.PendingAction
}

// digestFile is separate, because release b2df62df refuses an actionFile with another field. That release writes none.
type digestFile struct {
	Version int `json:"version"`
	// SHA256 reveals damage. HMAC also reveals a forgery, but differs after a rotation of the key too.
	SHA256 string `json:"sha256"`
	HMAC   string `json:"hmac_sha256"`
}

func (d actionDirectory) computeDigests(action adminlog.PendingAction) digestFile {
	action.Number = 0 // Release b2df62df rewrites the file with that of each attempt.
	encoded, mac := protocol.EncodeJSON(action), hmac.New(sha256.New, d.key)
	mac.Write(append([]byte("kalden pending action v1\n"), encoded...))
	return digestFile{config.FormatVersion, config.GetDigest(encoded), hex.EncodeToString(mac.Sum(nil))}
}

func newActionDirectory(settings *config.Gateway) (actionDirectory, error) {
	key, err := os.ReadFile(settings.SigningKeyFile)
	return actionDirectory{filepath.Join(filepath.Dir(settings.StateFile), "pending-admin-actions"), key}, err
}

// getPath returns a name that sorts like requestTime.
func (d actionDirectory) getPath(requestTime uint64) string {
	return filepath.Join(d.path, fmt.Sprintf("%020d.json", requestTime))
}

// getDigestPath returns a hidden name, so that a listing shows each action once.
func (d actionDirectory) getDigestPath(requestTime uint64) string {
	return filepath.Join(d.path, fmt.Sprintf(".%020d.digest", requestTime))
}

// verifyAction fails for a damaged action, and marks one that the key does not authenticate.
func (d actionDirectory) verifyAction(action *adminlog.PendingAction) error {
	var saved digestFile
	computed := d.computeDigests(*action)
	switch err := config.ReadJSON(d.getDigestPath(action.RequestTime), &saved); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return fmt.Errorf("read the digests of %s: %w", d.getPath(action.RequestTime), err)
	case saved.SHA256 != computed.SHA256:
		return fmt.Errorf("%s is damaged: its action has sha256=%s, expected %q", d.getPath(action.RequestTime), computed.SHA256, saved.SHA256)
	}
	if !hmac.Equal([]byte(saved.HMAC), []byte(computed.HMAC)) {
		action.Credential += adminlog.UnverifiedSuffix
	}
	return nil
}

// loadActions fails for an unreadable file, whose action would otherwise never be recorded.
func (d actionDirectory) loadActions() (actions []adminlog.PendingAction, err error) {
	entries, err := os.ReadDir(d.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list the pending administrative actions: %w", err)
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue // It is a digestFile, or a temporary file that a crash has left.
		}
		var saved actionFile
		path := filepath.Join(d.path, entry.Name())
		err := config.ReadJSON(path, &saved)
		if err == nil && (path != d.getPath(saved.RequestTime) || saved.Identity == "" || saved.Method == "") {
			err = fmt.Errorf("%s has identity=%q, method=%q and request_time=%d, expected two names and the number in its file name", path, saved.Identity, saved.Method, saved.RequestTime)
		}
		if err == nil {
			err = d.verifyAction(&saved.PendingAction)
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
	if err := durable.MkdirAll(d.path, config.DirectoryMode); err != nil {
		return err
	}
	if err := config.WriteJSON(d.getDigestPath(action.RequestTime), d.computeDigests(action), config.SecretMode); err != nil {
		return err
	}
	return config.WriteJSON(d.getPath(action.RequestTime), actionFile{config.FormatVersion, action}, config.SecretMode)
}

// RemoveAction implements adminlog.Store.
func (d actionDirectory) RemoveAction(requestTime uint64) error {
	if err := durable.Remove(d.getPath(requestTime)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A digestFile without its action is harmless, so this needs no sync.
	return os.RemoveAll(d.getDigestPath(requestTime))
}
