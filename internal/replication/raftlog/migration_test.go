package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

type copyingConverter struct{}

func (copyingConverter) ConvertBatch(payload []byte, target *Log) error {
	return appendBatch(target, payload)
}

func (copyingConverter) FlushBatches(*Log) error { return nil }

// createFormat1Log returns a durable log of two segments with three two-page batches each, and an empty third.
func createFormat1Log(t *testing.T) (_ *vfs.MemFS, payloads [][]byte) {
	fileSystem := vfs.NewCrashableMem()
	require.NoError(t, createDirectory(fileSystem, testDirectory))
	for number := uint64(1); number <= 3; number++ {
		data, salt := make([]byte, 8*pageBytes), 1000+number
		segmentHeader{version: 1, number: number, salt: salt}.encodeTo(data)
		for page := 1; page <= 5 && number < 3; page += 2 {
			payload := bytes.Repeat([]byte{byte(1 + len(payloads))}, 5000)
			payloads = append(payloads, payload)
			batch := data[page*pageBytes:][:format1HeaderBytes+len(payload)]
			binary.BigEndian.PutUint64(batch, salt)
			binary.BigEndian.PutUint32(batch[12:], uint32(page))
			binary.BigEndian.PutUint32(batch[16:], uint32(len(payload)))
			if copy(batch[format1HeaderBytes:], payload); number == 1 && page == 5 {
				batch[20] = 1
			}
			binary.BigEndian.PutUint32(batch[8:], crc32.Checksum(batch[12:], castagnoliTable))
		}
		overwriteFile(t, fileSystem, getSegmentPath(number), 0, data)
	}
	return fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}), payloads
}

func migrateAndReplay(t *testing.T, fileSystem vfs.FS) [][]byte {
	require.NoError(t, MigrateFormat1(newOptions(fileSystem), copyingConverter{}))
	_, replayed, err := openLog(fileSystem)
	require.NoError(t, err)
	return replayed
}

// Each round fails one operation, and recovers both with and without a power loss at that point.
func TestMigrationAtEveryCrashPoint(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for failedOperation := 1; ; failedOperation++ {
		memory, expected := createFormat1Log(t)
		operationCount := 0
		err := MigrateFormat1(newOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationCount++; operationCount >= failedOperation {
				return errorfs.ErrInjected
			}
			return nil
		}))), copyingConverter{})
		for _, percent := range []int{0, 30, 50, 70, 100} {
			crashed := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
			require.Equal(t, expected, migrateAndReplay(t, crashed), "operation=%d percent=%d", failedOperation, percent)
		}
		require.Equal(t, expected, migrateAndReplay(t, memory), "operation=%d", failedOperation)
		if !errors.Is(err, errorfs.ErrInjected) {
			require.NoError(t, err)
			names, err := memory.List("store")
			require.NoError(t, err)
			require.Equal(t, []string{"log"}, names)
			return
		}
	}
}

func TestMigrationDropsOnlyInvalidLastBatch(t *testing.T) {
	for index := range 6 {
		fileSystem, expected := createFormat1Log(t)
		overwriteFile(t, fileSystem, getSegmentPath(uint64(1+index/3)), int64(2+index%3*2)*pageBytes, []byte("invalid"))
		if index == 5 {
			require.Equal(t, expected[:5], migrateAndReplay(t, fileSystem))
		} else {
			require.ErrorIs(t, MigrateFormat1(newOptions(fileSystem), copyingConverter{}), ErrCorrupt, "index=%d", index)
		}
	}
}
