package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const (
	testDirectory    = "store/log"
	testSegmentBytes = 7 * minBatchBytes
)

// lostBody stands for the body of a replayed batch that is not intact.
var lostBody = []byte("lost")

func newManifest(body []byte) []byte { return fmt.Appendf(nil, "size=%d", len(body)) }

func appendBatch(log *Log, parts ...[]byte) error {
	return log.Append([][]byte{newManifest(slices.Concat(parts...))}, parts)
}

func newOptions(fileSystem vfs.FS) Options {
	return Options{FS: fileSystem, Directory: testDirectory, SegmentBytes: testSegmentBytes}
}

// openLog returns the bodies of the batches, and checks their manifests.
func openLog(fileSystem vfs.FS) (log *Log, batches [][]byte, err error) {
	log, err = Open(newOptions(fileSystem), func(batch Batch) error {
		body, isIntact := batch.ReadBody(0, batch.GetBodyBytes())
		if !isIntact {
			body = lostBody
		}
		if batches = append(batches, body); !bytes.Equal(batch.Manifest, newManifest(make([]byte, batch.GetBodyBytes()))) {
			return fmt.Errorf("unexpected manifest=%q", batch.Manifest)
		}
		return nil
	})
	return log, batches, err
}

func readSegmentFile(t testing.TB, fileSystem vfs.FS, number uint64) []byte {
	image, err := (&Log{options: newOptions(fileSystem)}).readSegment(number, formatVersion)
	require.NoError(t, err)
	return image.data
}

func getSegmentPath(number uint64) string {
	return testDirectory + "/" + formatName(number, segmentSuffix)
}

func overwriteFile(t testing.TB, fileSystem vfs.FS, path string, offset int64, data []byte) {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

// createLog returns a closed log of two-page batches, seven per segment.
func createLog(t testing.TB, batchCount int, firstSegment uint64) (fileSystem vfs.FS, batches [][]byte) {
	fileSystem = vfs.NewMem()
	log, _, err := openLog(fileSystem)
	require.NoError(t, err)
	for index := range batchCount {
		batches = append(batches, fmt.Appendf(nil, "batch %d", index))
		require.NoError(t, appendBatch(log, batches[index]))
	}
	log.Truncate(firstSegment)
	require.NoError(t, errors.Join(log.Prepare(), log.Close()))
	return fileSystem, batches
}

// history is what a log must replay. Each batch starts with its index.
type history struct {
	batches  [][]byte
	segments []uint64
	// The batches in [releasedCount, syncedCount) are required, and the others are optional.
	releasedCount, syncedCount int
}

// checkRecovery returns the index after the last replayed batch.
func (h *history) checkRecovery(t *testing.T, replayed [][]byte) int {
	require.NotContains(t, replayed, lostBody, "a crash must not look like damage")
	if len(replayed) == 0 {
		require.Equal(t, h.syncedCount, h.releasedCount)
		return h.syncedCount
	}
	start := int(binary.BigEndian.Uint32(replayed[0]))
	end := start + len(replayed)
	require.LessOrEqual(t, start, h.releasedCount)
	require.GreaterOrEqual(t, end, h.syncedCount)
	require.LessOrEqual(t, end, len(h.batches))
	require.True(t, slices.EqualFunc(h.batches[start:end], replayed, bytes.Equal))
	return end
}

func (h *history) runOperations(log *Log, random *rand.Rand) error {
	for range 30 {
		switch random.IntN(8) {
		case 0:
			segment := log.GetSegment() - random.Uint64N(min(3, log.GetSegment()))
			log.Truncate(segment)
			for h.releasedCount < h.syncedCount && h.segments[h.releasedCount] < segment {
				h.releasedCount++
			}
		case 1, 2:
			if err := log.Prepare(); err != nil {
				return err
			}
		default:
			header := binary.BigEndian.AppendUint32(nil, uint32(len(h.batches)))
			// Few distinct payloads let the pages of different torn writes match.
			body := bytes.Repeat([]byte{byte(random.IntN(2))}, []int{0, 2*pageContentBytes - 38, 5000, 9000, 40_000}[random.IntN(5)])
			h.batches, h.segments = append(h.batches, slices.Concat(header, body)), append(h.segments, log.GetSegment())
			if err := appendBatch(log, header, body); err != nil {
				return err
			}
			h.syncedCount++
		}
	}
	return nil
}

// Each round crashes a copy before every write operation, those of recovery included. It ends
// with an injected error, followed by a power loss or by a restart that keeps unsynced data.
func TestRecoveryAtEveryCrashPoint(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random, memory, expected := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem(), &history{}
			simulateCrash := func() *vfs.MemFS {
				return memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 80, 100}[random.IntN(4)], RNG: random})
			}
			for range 10 {
				remainingOperations := random.IntN(70)
				fileSystem := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind.ReadOrWrite() == errorfs.OpIsRead || operation.Kind == errorfs.OpFileClose {
						return nil
					}
					_, replayed, err := openLog(simulateCrash())
					require.NoError(t, err)
					expected.checkRecovery(t, replayed)
					if remainingOperations--; remainingOperations == 0 {
						return errorfs.ErrInjected
					}
					return nil
				}))
				log, replayed, err := openLog(fileSystem)
				if err == nil {
					end := expected.checkRecovery(t, replayed)
					expected.batches, expected.segments, expected.syncedCount = expected.batches[:end], expected.segments[:end], end
					if err = expected.runOperations(log, random); err != nil {
						require.ErrorIs(t, appendBatch(log, []byte("after failure")), errorfs.ErrInjected)
						require.ErrorIs(t, log.Prepare(), errorfs.ErrInjected)
					}
				}
				if err != nil {
					require.ErrorIs(t, err, errorfs.ErrInjected)
					require.NotErrorIs(t, err, ErrCorrupt)
				}
				if random.IntN(2) == 0 {
					memory = simulateCrash()
				}
			}
		})
	}
}

func TestTruncationLosesNoBatchUnnoticed(t *testing.T) {
	for size := 0; size < testSegmentBytes; size += 512 {
		fileSystem, batches := createLog(t, 2, 0)
		log, _, err := openLog(fileSystem)
		require.NoError(t, err)
		batches = append(batches, bytes.Repeat([]byte{1}, 2*pageBytes))
		require.NoError(t, appendBatch(log, batches[2]))
		data := readSegmentFile(t, fileSystem, 1)
		require.NoError(t, errors.Join(log.Close(), fileSystem.Remove(getSegmentPath(1))))
		overwriteFile(t, fileSystem, getSegmentPath(1), 0, data[:min(size, len(data))])
		if _, replayed, err := openLog(fileSystem); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		} else {
			require.Len(t, replayed, len(batches), "size=%d", size)
		}
	}
}

func TestMissingOrInvalidSegmentIsCorruption(t *testing.T) {
	for number := uint64(2); number <= 4; number++ {
		fileSystem, _ := createLog(t, 22, 2)
		overwriteFile(t, fileSystem, getSegmentPath(number), 0, make([]byte, firstBatchOffset))
		_, _, err := openLog(fileSystem)
		require.ErrorIs(t, err, ErrCorrupt)
		require.NoError(t, fileSystem.Remove(getSegmentPath(number)))
		_, _, err = openLog(fileSystem)
		require.ErrorIs(t, err, ErrCorrupt)
		require.ErrorContains(t, err, fmt.Sprintf("segment=%d is missing", number))
	}
}

func TestUnknownVersionIsNotCorruption(t *testing.T) {
	fileSystem, _ := createLog(t, 1, 0)
	header := make([]byte, segmentHeaderBytes)
	segmentHeader{version: 3, number: 1}.encodeTo(header)
	overwriteFile(t, fileSystem, getSegmentPath(1), 0, header)
	_, _, err := openLog(fileSystem)
	require.ErrorContains(t, err, "version=3")
	require.NotErrorIs(t, err, ErrCorrupt)
}

func TestPrepareRecyclesAndRemovesSegments(t *testing.T) {
	fileSystem, _ := createLog(t, 0, 0)
	info, err := fileSystem.Stat(getSegmentPath(1))
	require.NoError(t, err)
	require.EqualValues(t, firstBatchOffset+minBatchBytes, info.Size())

	fileSystem, batches := createLog(t, 130, 19)
	names, err := fileSystem.List(testDirectory)
	require.NoError(t, err)
	require.Len(t, names, maxSpareSegments+3) // The marker, the current and the next segment.
	require.NotContains(t, names, formatName(1, segmentSuffix))
	log, replayed, err := openLog(fileSystem)
	require.NoError(t, err)
	require.Equal(t, batches[126:], replayed)
	require.False(t, log.NeedsPrepare())
	recycled := readSegmentFile(t, fileSystem, 20)
	require.Contains(t, string(recycled), "batch 1")
}

func TestPrepareRunsBesideAppend(t *testing.T) {
	fileSystem, _ := createLog(t, 0, 0)
	log, _, err := openLog(fileSystem)
	require.NoError(t, err)
	var preparer sync.WaitGroup
	var prepareErr error
	wakeups := make(chan struct{}, 1)
	preparer.Go(func() {
		for range wakeups {
			prepareErr = errors.Join(prepareErr, log.Prepare())
		}
	})
	expected := &history{}
	for index := range 3000 {
		batch := binary.BigEndian.AppendUint32(nil, uint32(index))
		expected.batches, expected.segments = append(expected.batches, batch), append(expected.segments, log.GetSegment())
		require.NoError(t, appendBatch(log, batch))
		expected.syncedCount, expected.releasedCount = index+1, max(0, index-50)
		log.Truncate(expected.segments[expected.releasedCount])
		if log.NeedsPrepare() && len(wakeups) == 0 {
			wakeups <- struct{}{}
		}
	}
	close(wakeups)
	preparer.Wait()
	require.NoError(t, errors.Join(prepareErr, log.Close()))
	_, replayed, err := openLog(fileSystem)
	require.NoError(t, err)
	expected.checkRecovery(t, replayed)
}

// FuzzOpen overwrites part of a log. Recovery must fail, or replay every batch as intact or lost.
func FuzzOpen(f *testing.F) {
	f.Add(uint8(0), uint16(9), []byte{0xff})
	f.Add(uint8(0), uint16(firstBatchOffset+stampOffset+8), []byte{0xff, 0xff, 0xff, 0xff})
	f.Add(uint8(1), uint16(firstBatchOffset+minBatchBytes+20), []byte{1})
	f.Add(uint8(1), uint16(60_001), []byte("unaligned size"))
	f.Fuzz(func(t *testing.T, segment uint8, offset uint16, data []byte) {
		fileSystem, batches := createLog(t, 9, 0)
		overwriteFile(t, fileSystem, getSegmentPath(uint64(1+segment%2)), int64(offset), data[:min(len(data), pageBytes/2)])
		log, replayed, err := openLog(fileSystem)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		countLostBodies(t, batches, replayed)
		require.NoError(t, errors.Join(appendBatch(log, []byte("next")), log.Prepare(), log.Close()))
		_, extended, err := openLog(fileSystem)
		require.NoError(t, err)
		require.Equal(t, append(replayed, []byte("next")), extended)
	})
}

func TestOpenRewritesLastBatchOfPreviousSegment(t *testing.T) {
	fileSystem, _ := createLog(t, 7, 0)
	var operations []errorfs.Op
	_, _, err := openLog(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		operations = append(operations, operation)
		return nil
	})))
	require.NoError(t, err)
	require.Contains(t, operations, errorfs.Op{Kind: errorfs.OpFileWriteAt, Path: getSegmentPath(1), Offset: firstBatchOffset + 6*minBatchBytes})
}

// A power loss can keep the new size of an extended spare without its content.
func TestInterruptedExtensionOfSpareLeavesNoHole(t *testing.T) {
	fileSystem, _ := createLog(t, 40, 3)
	var extendedPath string
	options := newOptions(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if info, err := fileSystem.Stat(operation.Path); err == nil && operation.Kind == errorfs.OpFileWriteAt && operation.Offset > 0 && operation.Offset == info.Size() {
			extendedPath = operation.Path
			overwriteFile(t, fileSystem, extendedPath, operation.Offset, make([]byte, 4*pageBytes))
			return errorfs.ErrInjected
		}
		return nil
	})))
	options.SegmentBytes *= 4
	log, err := Open(options, func(Batch) error { return nil })
	require.NoError(t, err)
	require.NotEmpty(t, log.spareNames)
	_, err = log.createPreallocatedSegment(log.GetSegment() + 2)
	require.ErrorIs(t, err, errorfs.ErrInjected)
	require.NoError(t, log.Close())

	log, _, err = openLog(fileSystem)
	require.NoError(t, err)
	_, err = fileSystem.Stat(extendedPath)
	require.Error(t, err, "the file with the hole is deleted")
	require.NoError(t, log.Close())
}
