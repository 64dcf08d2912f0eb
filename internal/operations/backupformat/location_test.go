package backupformat

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

func TestRecreatedDirectoryWithTheSameInodeIsAnotherLocation(t *testing.T) {
	parent := t.TempDir()
	getLocationID := func(name string) string {
		store, err := objectstore.Open(t.Context(), filepath.Join(parent, name), objectstore.S3Options{})
		require.NoError(t, err)
		locationID, err := store.GetLocationID()
		require.NoError(t, err)
		return locationID
	}
	stored := Manifest{LocationID: getLocationID("backup"), Clock: ClockSample{WallTime: time.Now()}}
	inodePrefix := strings.Join(strings.Fields(stored.LocationID)[:2], " ")
	withoutTimes := Manifest{LocationID: inodePrefix, Clock: stored.Clock}
	time.Sleep(30 * time.Millisecond) // The times of files have the resolution of a kernel tick.
	require.NoError(t, os.Rename(filepath.Join(parent, "backup"), filepath.Join(parent, "renamed")))
	reusedID := inodePrefix + " " + strings.Join(strings.Fields(getLocationID("backup"))[2:], " ")
	for _, current := range []Manifest{stored, withoutTimes} {
		require.True(t, current.IsWrittenAt(getLocationID("renamed")))
	}
	require.False(t, stored.IsWrittenAt(reusedID))
}

func TestLocationIDsWithMissingFields(t *testing.T) {
	for _, test := range []struct {
		stored, current string
		isSame          bool
	}{
		{"inode 1 birth 5 change 5", "inode 1 birth 5 change 6", true},
		{"inode 1 birth 5 change 5", "inode 1 birth 0 change 5", true},
		{"inode 1 birth 0 change 5", "inode 1 birth 0 change 6", false},
		{"inode 1 birth 5 change 5", "inode 2 birth 5 change 5", false},
		{"inode 1", "inode 1 birth 5 change 11", true},
		{"inode 1", "inode 1 birth 11 change 11", false},
		{"host/bucket", "inode 1 birth 5 change 5", false},
	} {
		stored := Manifest{LocationID: test.stored, Clock: ClockSample{WallTime: time.Unix(0, 10)}}
		require.Equal(t, test.isSame, stored.IsWrittenAt(test.current), test)
	}
}

func TestDividedLocationIDOfAnEarlierWriterIsJoined(t *testing.T) {
	store := tiles.Directory(t.TempDir())
	fields := map[string]any{"format": 2, "location_id": "inode 1", "location_times": " birth 2 change 3"}
	require.NoError(t, store.WriteFile(objectstore.ManifestPath, EncodeHashedJSON(fields)))
	for range 2 {
		decoded, err := ReadManifest(store)
		require.NoError(t, err)
		require.Equal(t, "inode 1 birth 2 change 3", decoded.LocationID)
		require.NoError(t, decoded.WriteToStore(store))
	}
}
