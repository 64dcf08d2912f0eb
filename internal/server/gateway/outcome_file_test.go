package gateway

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/testing/simworld"
)

func TestOutcomeFileIsUsedOnceAndOnlyIfIntact(t *testing.T) {
	world := simworld.New(1)
	defer world.Close()
	settings := &config.Gateway{Process: config.Process{StateFile: filepath.Join(t.TempDir(), "state")}}
	file, loop := newOutcomeFile(settings, "own"), world.NewProcess("gateway")
	commit := codec.AppendBytes(codec.AppendUint64(codec.AppendUint64([]byte{0}, uint64(5)), uint64(7)), []byte("record"))
	intact := codec.AppendBytes(append([]byte(file.header), 0, 1), commit)
	checksum := sha256.Sum256(intact)
	intact = append(intact, checksum[:]...)
	loadContent := func(file outcomeFile, content []byte) *txn.Client {
		client := txn.NewClient(txn.Options{Loop: loop})
		require.NoError(t, os.WriteFile(file.path, content, config.SecretMode))
		file.loadOutcomes(client)
		require.NoFileExists(t, file.path)
		return client
	}

	client := loadContent(file, intact)
	require.Equal(t, []txn.Evidence{{StartTimestamp: 5, CommitTimestamp: 7, Value: []byte("record")}}, client.ListRecentOutcomes().Committed)
	file.saveOutcomes(client)
	saved, err := os.ReadFile(file.path)
	require.NoError(t, err)
	require.Equal(t, intact, saved)

	require.Zero(t, loadContent(newOutcomeFile(settings, "other"), intact).GetInheritedTimestamp())
	for index := range intact {
		damaged := slices.Clone(intact)
		damaged[index] ^= 1
		require.Zero(t, loadContent(file, damaged).GetInheritedTimestamp(), "flipped index=%d", index)
		require.Zero(t, loadContent(file, intact[:index]).GetInheritedTimestamp(), "length=%d", index)
	}
}
