package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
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
	testSegmentBytes = 8 * pageBytes
)

func openLog(fileSystem vfs.FS) (log *Log, batches [][]byte, err error) {
	log, err = Open(Options{FS: fileSystem, Directory: testDirectory, SegmentBytes: testSegmentBytes}, func(batch []byte) error {
		batches = append(batches, batch)
		return nil
	})
	return log, batches, err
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

// createLog returns a closed log of one-page batches, seven per segment.
func createLog(t testing.TB, batchCount int, firstSegment uint64) (fileSystem vfs.FS, batches [][]byte) {
	fileSystem = vfs.NewMem()
	log, _, err := openLog(fileSystem)
	require.NoError(t, err)
	for index := range batchCount {
		batches = append(batches, fmt.Appendf(nil, "batch %d", index))
		require.NoError(t, log.Append(batches[index]))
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
			body := bytes.Repeat([]byte{byte(random.IntN(2))}, []int{0, pageBytes - batchHeaderBytes - 4, 5000, 9000, 40_000}[random.IntN(5)])
			h.batches, h.segments = append(h.batches, slices.Concat(header, body)), append(h.segments, log.GetSegment())
			if err := log.Append(header, body); err != nil {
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
						require.ErrorIs(t, log.Append([]byte("after failure")), errorfs.ErrInjected)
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

func TestDamageBeforeLastBatchIsCorruption(t *testing.T) {
	const batchCount = 15 // The last batch is alone in segment 3.
	for index := range batchCount {
		for offset := range int64(batchHeaderBytes + 2) {
			fileSystem, batches := createLog(t, batchCount, 0)
			overwriteFile(t, fileSystem, getSegmentPath(uint64(1+index/7)), int64(1+index%7)*pageBytes+offset, []byte("damaged"))
			_, replayed, err := openLog(fileSystem)
			// No crash leaves a length that exceeds the file, so that is corruption in the last batch too.
			if isLengthExcessive := offset >= 10 && offset <= 18; index < batchCount-1 || isLengthExcessive {
				require.ErrorIs(t, err, ErrCorrupt, "index=%d offset=%d", index, offset)
			} else {
				require.NoError(t, err)
				require.Equal(t, batches[:index], replayed)
			}
		}
	}
}

func TestTruncationLosesNoBatchUnnoticed(t *testing.T) {
	for size := 0; size < testSegmentBytes; size += 512 {
		fileSystem, batches := createLog(t, 2, 0)
		log, _, err := openLog(fileSystem)
		require.NoError(t, err)
		batches = append(batches, bytes.Repeat([]byte{1}, 2*pageBytes))
		require.NoError(t, log.Append(batches[2]))
		data, _, err := log.readSegment(1)
		require.NoError(t, errors.Join(err, log.Close(), fileSystem.Remove(getSegmentPath(1))))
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
		overwriteFile(t, fileSystem, getSegmentPath(number), 0, make([]byte, pageBytes))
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
	encodeSegmentHeader(header, 1, 1)
	binary.BigEndian.PutUint32(header[8:], 2)
	binary.BigEndian.PutUint32(header[28:], crc32.Checksum(header[:28], castagnoliTable))
	overwriteFile(t, fileSystem, getSegmentPath(1), 0, header)
	_, _, err := openLog(fileSystem)
	require.ErrorContains(t, err, "version=2")
	require.NotErrorIs(t, err, ErrCorrupt)
}

func TestPayloadIsNotMistakenForBatch(t *testing.T) {
	fileSystem, batches := createLog(t, 1, 0)
	log, _, err := openLog(fileSystem)
	require.NoError(t, err)
	embedded := make([]byte, pageBytes)
	encodeBatch(embedded, 1, 3*pageBytes, false, [][]byte{[]byte("embedded")})
	require.NoError(t, errors.Join(log.Append(make([]byte, pageBytes-batchHeaderBytes), embedded), log.Close()))
	overwriteFile(t, fileSystem, getSegmentPath(1), 2*pageBytes, make([]byte, pageBytes))
	_, replayed, err := openLog(fileSystem)
	require.NoError(t, err)
	require.Equal(t, batches, replayed)
}

func TestPrepareRecyclesAndRemovesSegments(t *testing.T) {
	fileSystem, _ := createLog(t, 0, 0)
	info, err := fileSystem.Stat(getSegmentPath(1))
	require.NoError(t, err)
	require.EqualValues(t, 2*pageBytes, info.Size())

	fileSystem, batches := createLog(t, 74, 11)
	names, err := fileSystem.List(testDirectory)
	require.NoError(t, err)
	require.Len(t, names, maxSpareSegments+3) // The marker, the current and the next segment.
	require.NotContains(t, names, formatName(1, segmentSuffix))
	log, replayed, err := openLog(fileSystem)
	require.NoError(t, err)
	require.Equal(t, batches[70:], replayed)
	require.False(t, log.NeedsPrepare())
	recycled, _, err := log.readSegment(12)
	require.NoError(t, err)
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
		require.NoError(t, log.Append(batch))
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

// FuzzOpen overwrites part of a log. Recovery must fail, or lose at most the last batch.
func FuzzOpen(f *testing.F) {
	f.Add(uint8(0), uint16(9), []byte{0xff})
	f.Add(uint8(0), uint16(pageBytes+16), []byte{0xff, 0xff, 0xff, 0xff})
	f.Add(uint8(1), uint16(2*pageBytes+20), []byte{1})
	f.Add(uint8(1), uint16(60_001), []byte("unaligned size"))
	f.Fuzz(func(t *testing.T, segment uint8, offset uint16, data []byte) {
		fileSystem, batches := createLog(t, 9, 0)
		overwriteFile(t, fileSystem, getSegmentPath(uint64(1+segment%2)), int64(offset), data[:min(len(data), pageBytes/2)])
		log, replayed, err := openLog(fileSystem)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		require.GreaterOrEqual(t, len(replayed), len(batches)-1)
		require.Equal(t, batches[:len(replayed)], replayed)
		require.NoError(t, errors.Join(log.Append([]byte("next")), log.Prepare(), log.Close()))
		_, extended, err := openLog(fileSystem)
		require.NoError(t, err)
		require.Equal(t, append(replayed, []byte("next")), extended)
	})
}

func TestDroppedBatchStaysDropped(t *testing.T) {
	fileSystem, _ := createLog(t, 1, 0)
	const payloadOffset = pageBytes + batchHeaderBytes
	overwriteFile(t, fileSystem, getSegmentPath(1), payloadOffset, []byte("torn"))
	for range 2 {
		_, replayed, err := openLog(fileSystem)
		require.NoError(t, err)
		require.Empty(t, replayed)
		// A later torn write supplies the bytes that the dropped batch lacked.
		overwriteFile(t, fileSystem, getSegmentPath(1), payloadOffset, []byte("batch 0"))
	}
}

func TestOpenRewritesLastBatchOfPreviousSegment(t *testing.T) {
	fileSystem, _ := createLog(t, 7, 0)
	var operations []errorfs.Op
	_, _, err := openLog(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		operations = append(operations, operation)
		return nil
	})))
	require.NoError(t, err)
	require.Contains(t, operations, errorfs.Op{Kind: errorfs.OpFileWriteAt, Path: getSegmentPath(1), Offset: 7 * pageBytes})
}
