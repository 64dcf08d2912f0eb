package gateway

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/config"
)

func TestExclusionFileSurvivesRestart(t *testing.T) {
	directory, stores := t.TempDir(), []protocol.StoreID{1, math.MaxUint64}
	settings := &config.Gateway{Process: config.Process{StateFile: filepath.Join(directory, "state.json")}}
	for _, expected := range [][]protocol.StoreID{nil, stores} {
		require.NoError(t, openExclusionFile(settings, func(saved []protocol.StoreID, save func([]protocol.StoreID) error) {
			require.Equal(t, expected, saved)
			require.NoError(t, save(stores))
		}))
	}
	require.NoError(t, os.Truncate(filepath.Join(directory, exclusionFileName), 5))
	require.ErrorContains(t, openExclusionFile(settings, nil), exclusionFileName)
}
