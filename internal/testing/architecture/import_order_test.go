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
	repositoryRoot = "../../.."
)

// layers lists the components from the bottom up. A component is a directory with those of its
// subdirectories that are not listed, and imports only components of lower layers.
var layers = [][]string{
	{"internal/base/durable", "internal/base/scratchdb", "internal/base/tagged", "internal/base/textfile"},
	{"internal/base/codec"},
	// The public packages come next, so they import nothing of the database.
	{"api", "evidence"},
	{"client"},
	// These judge the database from outside, so they share no code with it.
	{"internal/operations/audit", "internal/testing/checker", "internal/testing/workload", "examples"},

	{"internal/base"},
	{"internal/network"},
	{"internal/replication"},
	{"internal/kv"},
	{"internal/domain"},
	{"internal/server"},
	{"internal/operations"},
	{"internal/testing"},
	{"benchmarks", "clients", "cmd"},
}

// findComponent returns the longest component that contains packagePath.
func findComponent(t *testing.T, packagePath string) (component string, layerIndex int) {
	t.Helper()
	for index, candidates := range layers {
		for _, candidate := range candidates {
			if strings.HasPrefix(packagePath+"/", candidate+"/") && len(candidate) > len(component) {
				component, layerIndex = candidate, index
			}
		}
	}
	require.NotEmpty(t, component, "package=%s is in no layer", packagePath)
	return component, layerIndex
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
