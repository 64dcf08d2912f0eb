package node

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMirrorIsUsedOnlyOnAnotherDevice(t *testing.T) {
	stateDirectory := t.TempDir()
	t.Setenv("XDG_STATE_HOME", stateDirectory)
	getOneOfTwoDevices := func(path string) string { return fmt.Sprint(isInside(path, stateDirectory)) }
	require.Empty(t, findMirrorDirectory("/data", func(string) string { return "the only device" }))
	require.Empty(t, findMirrorDirectory(t.TempDir(), getOneOfTwoDevices))
	require.NoDirExists(t, filepath.Join(stateDirectory, "kalden"))
	require.DirExists(t, findMirrorDirectory("/data", getOneOfTwoDevices))
}
