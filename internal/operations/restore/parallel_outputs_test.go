package restore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// runOutputTask returns the output of a task with two blocks in the stream "rows", and whether it was computed.
func runOutputTask(t *testing.T, directory, planID string) (stored *storedOutput, isComputed bool) {
	source, stored := task{stageReplay, 0}, &storedOutput{isReady: make(chan struct{})}
	store := outputStore{directory: directory, planID: planID, outputs: map[string]*storedOutput{source.String(): stored}}
	require.NoError(t, store.runTask(source, func(output *taskOutput, _ string) (any, error) {
		isComputed = true
		require.NoError(t, output.appendBlock("rows", []byte("first")))
		require.NoError(t, output.database.Flush())
		return true, output.appendBlock("rows", []byte("second"))
	}))
	return stored, isComputed
}

func TestOutputIsKeptOnlyIfCompleteAndOfThePlan(t *testing.T) {
	directory := t.TempDir()
	requireOutput := func(planID string, shouldCompute bool) {
		stored, isComputed := runOutputTask(t, directory, planID)
		page, err := stored.readPage("rows", 0)
		require.NoError(t, err)
		require.Regexp(t, "(?s)first.*second", string(page))
		require.Equal(t, shouldCompute, isComputed)
		require.NoError(t, stored.database.Close())
	}
	requireOutput("plan", true)
	requireOutput("plan", false)
	paths, err := filepath.Glob(filepath.Join(directory, "*", "MANIFEST-*"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[len(paths)-1])
	require.NoError(t, err)
	content[len(content)-5] ^= 1
	require.NoError(t, os.WriteFile(paths[len(paths)-1], content, 0o600))
	requireOutput("plan", true)
	requireOutput("another plan", true)
}

func TestTruncatedStreamIsNotServed(t *testing.T) {
	stored, _ := runOutputTask(t, t.TempDir(), "plan")
	defer stored.database.Close()
	stored.blockCounts["rows"]++
	_, err := stored.readPage("rows", 0)
	require.ErrorContains(t, err, "lacks block 2 of 3")
}
