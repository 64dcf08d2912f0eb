package audit

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
)

func TestScratchTableOfALongLogUsesAndRemovesTemporaryFiles(t *testing.T) {
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	table, err := openScratchTable(maxInMemoryTreeSize + 1)
	require.NoError(t, err)
	terms, report := termsTable{table}, &Report{}
	require.NoError(t, terms.addEffect(&evidence.Effect{Type: evidence.TypeAccountUpdate, Entry: evidence.Entry{AccountID: "alice"}, Status: evidence.StatusFrozen}, 1))
	require.NoError(t, table.Flush())
	require.NoError(t, terms.reportDifferences(report))
	require.Len(t, report.Problems, 1)
	require.DirExists(t, table.directory)
	require.NoError(t, table.deleteTable())
	files, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, files)
}
