package multiraft

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestUpgradeFromFormat4KeepsTheOrigin(t *testing.T) {
	for name, test := range map[string]struct {
		files             []string
		isNew, isUpgraded bool
	}{
		"format 3":             {files: []string{"format-3"}, isUpgraded: true},
		"b2df62df":             {files: []string{"format-3", "format-4"}},
		"created by d6ad2008":  {files: []string{"format-4", newDirectoryName}, isNew: true},
		"upgraded to d6ad2008": {files: []string{"format-3", "format-4", directUpgradeName}, isUpgraded: true},
	} {
		directory := dataDirectory{vfs.NewMem(), "data"}
		require.NoError(t, directory.fs.MkdirAll(directory.getPath(storeName, rowsName), 0o700))
		for _, file := range test.files {
			require.NoError(t, directory.writeFile(nil, file))
		}
		require.NoError(t, directory.createDirectory())
		isNew, isUpgraded := ReadOrigin(directory.fs, directory.path)
		require.Equal(t, []bool{test.isNew, test.isUpgraded}, []bool{isNew, isUpgraded}, name)
	}
}
