//go:build cluster

package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

// examplePattern matches a block of commands and, optionally, lines of its output.
var examplePattern = regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:```text\n(.*?)```)?")

// runModellingGuide runs the examples of docs/guides/modelling.md in one shell, and checks the output that it shows.
func runModellingGuide(t *testing.T, clusterFile string) {
	const separator = "end of the example"
	guide, err := os.ReadFile("../../docs/guides/modelling.md")
	require.NoError(t, err)
	examples := examplePattern.FindAllStringSubmatch(string(guide), -1)
	require.Len(t, examples, 10)
	script := `kalden() { "$KALDEN" "$@" --timeout 30s; }` + "\n"
	for _, example := range examples {
		script += example[1] + "echo " + separator + "\n"
	}
	shell := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script)
	shell.Env = append(os.Environ(), "KALDEN="+devclustertest.GetBinary(t), clusterVariable+"="+clusterFile)
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	for index, exampleOutput := range strings.Split(string(output), separator)[:len(examples)] {
		for line := range strings.Lines(examples[index][2]) {
			require.Contains(t, exampleOutput, "\n"+line, "example %d", index)
		}
	}
}
