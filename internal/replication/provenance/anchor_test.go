package provenance

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testStore, testCounter = 7, 100

// newTrustedDirectory returns a directory whose anchors record testStore at testCounter.
func newTrustedDirectory(t *testing.T) (string, Options) {
	directory, options := t.TempDir(), Options{
		Owner: Owner{Cluster: "cluster-1", Address: "node-1:7400"}, AllowsUnowned: true, GetFileID: ReadFileID,
		AnchorFile: filepath.Join(t.TempDir(), "anchor"), MirrorFile: filepath.Join(t.TempDir(), "anchor"),
	}
	anchor, err := Open(vfs.Default, directory, false, options)
	require.NoError(t, err)
	_, err = anchor.CheckStore(testStore, 0)
	require.NoError(t, err)
	require.NoError(t, anchor.Write(testCounter, true))
	require.NoError(t, anchor.Close())
	return directory, options
}

func checkDirectory(t *testing.T, directory string, options Options, counter uint64) (string, error) {
	anchor, err := Open(vfs.Default, directory, true, options)
	require.NoError(t, err)
	return anchor.CheckStore(testStore, counter)
}

func TestEachAnchorProvesAStoreOld(t *testing.T) {
	for index := range 2 {
		directory, options := newTrustedDirectory(t)
		require.NoError(t, os.Remove([]string{options.AnchorFile, options.MirrorFile}[index]))
		_, err := checkDirectory(t, directory, options, testCounter-1)
		require.ErrorIs(t, err, ErrOldCopy)
	}
}

func TestUnwritableMirrorIsIgnored(t *testing.T) {
	directory, options := newTrustedDirectory(t)
	options.MirrorFile = t.TempDir()
	anchor, err := Open(vfs.Default, directory, true, options)
	require.NoError(t, err)
	require.NoError(t, anchor.Write(testCounter+1, true))
	require.NoError(t, anchor.Close())
	require.EqualValues(t, testCounter+1, readRecord(vfs.Default, options.AnchorFile).Counter)
}

func TestStoreIsTrustedOnlyWithItsAnchorAndFiles(t *testing.T) {
	for name, test := range map[string]struct {
		changeFiles    func(ownerFile string, options Options) error
		expectedReason string
	}{
		"mirror_missing": {func(_ string, options Options) error { return os.Remove(options.MirrorFile) }, "^$"},
		"anchor_missing": {func(_ string, options Options) error { return os.Remove(options.AnchorFile) }, "no valid anchor"},
		"anchor_damaged": {func(_ string, options Options) error {
			sector := readRecord(vfs.Default, options.AnchorFile).encodeSector()
			sector[8] ^= 1
			return os.WriteFile(options.AnchorFile, sector, 0o600)
		}, "no valid anchor"},
		"anchor_of_other_store": {func(_ string, options Options) error {
			return os.WriteFile(options.AnchorFile, record{Store: testStore + 1, Counter: 2 * testCounter, IsTrusted: true}.encodeSector(), 0o600)
		}, "no valid anchor"},
		"files_copied": {func(ownerFile string, _ Options) error {
			require.NoError(t, vfs.Copy(vfs.Default, ownerFile, ownerFile+".copy"))
			return os.Rename(ownerFile+".copy", ownerFile)
		}, "copied"},
	} {
		directory, options := newTrustedDirectory(t)
		require.NoError(t, test.changeFiles(filepath.Join(directory, ownerFileName), options), name)
		reason, err := checkDirectory(t, directory, options, testCounter)
		require.NoError(t, err, name)
		require.Regexp(t, test.expectedReason, reason, name)
	}
}

func TestUnownedStoreIsAcceptedOnlyByAnUpgrade(t *testing.T) {
	_, options := newTrustedDirectory(t)
	_, err := Open(vfs.Default, t.TempDir(), true, options)
	require.ErrorIs(t, err, ErrForeignDirectory, "the node has already run with an owner file")

	require.NoError(t, os.Remove(options.AnchorFile))
	reason, err := checkDirectory(t, t.TempDir(), options, testCounter)
	require.NoError(t, err)
	require.Contains(t, reason, "no valid anchor", "it may be a copy from before the upgrade, or have lost its last batch")

	options.AllowsUnowned = false
	_, err = Open(vfs.Default, t.TempDir(), true, options)
	require.ErrorIs(t, err, ErrForeignDirectory)
}

func TestUntrustedAnchorOfEarlierReleaseMayBeThatOfACopy(t *testing.T) {
	directory, options := newTrustedDirectory(t)
	earlier := readRecord(vfs.Default, options.AnchorFile)
	for isTrusted, expectedReason := range map[bool]string{true: "", false: ReasonCopyNotCaughtUp} {
		stored := record{Store: testStore, Counter: testCounter, OwnerFile: earlier.OwnerFile, IsTrusted: isTrusted}
		require.NoError(t, os.WriteFile(options.AnchorFile, stored.encodeSector(), 0o600))
		reason, err := checkDirectory(t, directory, options, testCounter)
		require.NoError(t, err)
		require.Equal(t, expectedReason, reason)
	}

	anchor, err := Open(vfs.Default, directory, true, options)
	require.NoError(t, err)
	_, err = anchor.CheckStore(testStore, testCounter)
	require.NoError(t, err)
	require.NoError(t, anchor.Write(testCounter, false))
	require.NoError(t, anchor.Close())
	reason, err := checkDirectory(t, directory, options, testCounter)
	require.NoError(t, err)
	require.Equal(t, ReasonNotCaughtUp, reason)
}
