package backuptest

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/objectstore"
)

// CopyBackup copies a local backup to a new directory.
func CopyBackup(t *testing.T, original objectstore.Store) objectstore.Store {
	copied := NewStore(t)
	require.NoError(t, os.CopyFS(fmt.Sprint(copied), os.DirFS(fmt.Sprint(original))))
	return copied
}

// ConvertToFormat1 removes the newer fields from a manifest.
func ConvertToFormat1(t *testing.T, store objectstore.Store) {
	content, err := store.ReadFile("manifest")
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(content[bytes.IndexByte(content, '\n'):], &fields))
	content, err = json.Marshal(map[string]any{"format": 1, "backup_id": fields["backup_id"], "timestamp": fields["timestamp"], "is_attached": true, "segments": fields["segments"]})
	require.NoError(t, err)
	require.NoError(t, store.WriteFile("manifest", fmt.Appendf(nil, "%x\n%s", sha256.Sum256(content), content)))
}

// FlipBit damages the byte at offset of a file.
func FlipBit(t *testing.T, store objectstore.Store, path string, offset int) {
	content, err := store.ReadFile(path)
	require.NoError(t, err)
	content[offset] ^= 1
	require.NoError(t, store.WriteFile(path, content))
}

// JSONObject is a decoded manifest, or a part of it.
type JSONObject = map[string]any

// ForgeManifest returns a copy of store whose manifest has been changed, with a matching hash.
func ForgeManifest(t *testing.T, store objectstore.Store, change func(forged objectstore.Store, fields JSONObject)) objectstore.Store {
	forged := CopyBackup(t, store)
	content, err := forged.ReadFile("manifest")
	require.NoError(t, err)
	var fields JSONObject
	decoder := json.NewDecoder(bytes.NewReader(content[bytes.IndexByte(content, '\n'):]))
	decoder.UseNumber()
	require.NoError(t, decoder.Decode(&fields))
	change(forged, fields)
	content, err = json.Marshal(fields)
	require.NoError(t, err)
	require.NoError(t, forged.WriteFile("manifest", fmt.Appendf(nil, "%x\n%s", sha256.Sum256(content), content)))
	return forged
}

// ListFiles returns the paths of all files of a local backup.
func ListFiles(t *testing.T, store objectstore.Store) (paths []string) {
	require.NoError(t, fs.WalkDir(os.DirFS(fmt.Sprint(store)), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}
