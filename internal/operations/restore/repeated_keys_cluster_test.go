//go:build cluster

package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParallelRestoreAcceptsRepeatedKeys(t *testing.T) {
	t.Parallel()
	old := newClusterWithRepeatedKeys()
	options := old.NewRestoreOptions(t, old.WriteBackup(t))
	options.Topology, _ = reserveTopology(t)
	options.AcceptsRepeatedKeys = true
	report, err := runParallelRestore(t, options)
	require.NoError(t, err)
	require.EqualValues(t, 2, report.TransferCount)
}
