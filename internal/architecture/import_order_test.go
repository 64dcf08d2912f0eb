package architecture

import (
	"errors"
	"go/build"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	modulePrefix   = "github.com/kalden/kalden/"
	repositoryRoot = "../.."
)

// layers lists the components from the bottom up. A component is a directory with its
// subdirectories, and imports only components of lower layers.
var layers = [][]string{
	// The public packages are at the bottom, so they import nothing from internal/.
	{"api", "evidence"},
	{"client"},
	// These judge the database from outside, so they share no code with it.
	{"internal/audit", "internal/checker", "internal/workload", "examples"},

	{"internal/codec", "internal/eventloop", "internal/keyspace", "internal/prefetch", "internal/wait"},
	{"internal/protocol"},
	{"internal/liveness", "internal/transport"},
	{"internal/raftlog", "internal/storage"},
	{"internal/multiraft"},
	{"internal/mvcc"},
	{"internal/placement"},
	{"internal/oracle"},
	{"internal/router"},
	{"internal/txn"},
	{"internal/sealer"},
	{"internal/ledger"},

	{"internal/config", "internal/console"},
	{"internal/monitoring"},
	{"internal/gateway", "internal/node"},
	{"internal/provision", "internal/simworld"},
	{"internal/backup", "internal/devcluster", "internal/simulation"},
	{"internal/chaos", "internal/stallbench", "internal/testcluster"},
	{"benchmarks", "cmd", "internal/architecture", "internal/e2e"},
}

func findComponent(t *testing.T, packagePath string) (component string, layerIndex int) {
	t.Helper()
	for layerIndex, components := range layers {
		for _, component := range components {
			if strings.HasPrefix(packagePath+"/", component+"/") {
				return component, layerIndex
			}
		}
	}
	require.Failf(t, "unknown package", "package=%s is in no layer", packagePath)
	return "", 0
}

func TestImportsPointDown(t *testing.T) {
	importCount := 0
	require.NoError(t, filepath.WalkDir(repositoryRoot, func(directory string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || directory == repositoryRoot {
			return err
		}
		if slices.Contains([]string{".git", "bin", "dist", "node_modules", "testdata"}, entry.Name()) {
			return fs.SkipDir
		}
		source, err := build.ImportDir(directory, 0)
		if _, isEmpty := errors.AsType[*build.NoGoError](err); isEmpty {
			return nil
		}
		require.NoError(t, err)
		packagePath := strings.TrimPrefix(filepath.ToSlash(directory), repositoryRoot+"/")
		component, layerIndex := findComponent(t, packagePath)
		for _, importPath := range source.Imports {
			importPath, isLocal := strings.CutPrefix(importPath, modulePrefix)
			if !isLocal {
				continue
			}
			importCount++
			if imported, importedIndex := findComponent(t, importPath); imported != component && importedIndex >= layerIndex {
				t.Errorf("package=%s in layer %d imports package=%s in layer %d", packagePath, layerIndex, importPath, importedIndex)
			}
		}
		return nil
	}))
	require.NotZero(t, importCount)
}
