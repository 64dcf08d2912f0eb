package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/faults"
)

const repositoryRoot = "../../../.."

func TestMutationsApplyAndCompile(t *testing.T) {
	t.Chdir(repositoryRoot)
	_, err := newUnconditionalOverlay(lowThresholds)
	require.NoError(t, err)
	files, err := newSwitchedOverlay(mutations)
	require.NoError(t, err)
	var packages []string
	for _, bug := range mutations {
		packages = append(packages, "./"+bug.directory)
	}
	require.NoError(t, files.runGo(t.Context(), t.TempDir(), "build", packages...))
}

func TestMutationsNameExistingFaultsAndTests(t *testing.T) {
	t.Chdir(repositoryRoot)
	var names []string
	for _, bug := range mutations {
		assert.NotContains(t, names, bug.name)
		names = append(names, bug.name)
		if bug.faults != "" {
			assert.Subset(t, faults.ListNames(), strings.Split(bug.faults, ","), "mutation=%s", bug.name)
		}
	}
	for name, test := range targetedTests {
		assert.Contains(t, names, name)
		topLevelPattern, _, _ := strings.Cut(test.pattern, "/")
		assert.True(t, slices.ContainsFunc(listTests(t, test.directory), regexp.MustCompile(topLevelPattern).MatchString),
			"mutation=%s: no test in directory=%s matches pattern=%q", name, test.directory, test.pattern)
	}
}

var testDeclarationPattern = regexp.MustCompile(`(?m)^func (Test\w+)\(`)

func listTests(t *testing.T, directory string) (names []string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*_test.go"))
	require.NoError(t, err)
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range testDeclarationPattern.FindAllSubmatch(source, -1) {
			names = append(names, string(match[1]))
		}
	}
	return names
}
