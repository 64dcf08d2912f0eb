package raftlog

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// countLostBodies requires that every batch was replayed, with its body or with lostBody.
func countLostBodies(t *testing.T, expected, replayed [][]byte) (lostCount int) {
	require.Len(t, replayed, len(expected))
	for index, body := range replayed {
		if bytes.Equal(body, lostBody) {
			lostCount++
		} else {
			require.Equal(t, expected[index], body)
		}
	}
	return lostCount
}

// The sectors include the segment headers, the batch that ends a segment, the last batch and the filler.
func TestDamageWithinOnePageLosesOnlyItsContent(t *testing.T) {
	const batchCount = 9
	for name, damage := range map[string]func(data []byte, offset int){
		"bit flip":           func(data []byte, offset int) { data[offset+offset/sectorBytes*37%sectorBytes] ^= 4 },
		"zeroed sector":      func(data []byte, offset int) { clear(data[offset:][:sectorBytes]) },
		"misdirected sector": func(data []byte, offset int) { copy(data[offset:], data[offset^sectorBytes:][:sectorBytes]) },
		"zeroed page suffix": func(data []byte, offset int) { clear(data[offset:roundUpToPage(offset+1)]) },
	} {
		for number := uint64(1); number <= 2; number++ {
			for offset := 0; ; offset += sectorBytes {
				fileSystem, batches := createLog(t, batchCount, 0)
				data := readSegmentFile(t, fileSystem, number)
				if offset >= len(data) {
					break
				}
				damage(data, offset)
				overwriteFile(t, fileSystem, getSegmentPath(number), 0, data)
				if index := offset/minBatchBytes - 1; offset%minBatchBytes == 0 && index >= 0 && index < 7 && 7*int(number-1)+index < batchCount {
					batches[7*int(number-1)+index] = lostBody
				}
				for range 2 {
					log, replayed, err := openLog(fileSystem)
					require.NoError(t, err, "%s at segment=%d offset=%d", name, number, offset)
					require.Equal(t, batches, replayed, "%s at segment=%d offset=%d", name, number, offset)
					batches = append(batches, []byte("next"))
					require.NoError(t, errors.Join(appendBatch(log, []byte("next")), log.Close()))
				}
			}
		}
	}
}

// The first sector has the layout, the manifest, the body and a stamp.
func TestDamageToAnyByteOfLastBatchIsNotATornWrite(t *testing.T) {
	for offset := firstBatchOffset + minBatchBytes; offset < firstBatchOffset+minBatchBytes+sectorBytes; offset++ {
		fileSystem, batches := createLog(t, 2, 0)
		overwriteFile(t, fileSystem, getSegmentPath(1), int64(offset), []byte{^readSegmentFile(t, fileSystem, 1)[offset]})
		_, replayed, err := openLog(fileSystem)
		require.NoError(t, err, "offset=%d", offset)
		require.Equal(t, [][]byte{batches[0], lostBody}, replayed, "offset=%d", offset)
	}
}

func TestLargeManifestSurvivesLossOfAnyPage(t *testing.T) {
	for _, manifestBytes := range []int{0, pageContentBytes - layoutBytes, pageContentBytes - layoutBytes + 1, 10_000} {
		manifest, body := bytes.Repeat([]byte{7}, manifestBytes), bytes.Repeat([]byte{9}, 600)
		for page := range (batchLayout{manifestBytes, len(body)}).countPages() {
			fileSystem := vfs.NewMem()
			log, _, err := openLog(fileSystem)
			require.NoError(t, err)
			require.NoError(t, errors.Join(log.Append([][]byte{manifest}, [][]byte{body}), log.Close()))
			overwriteFile(t, fileSystem, getSegmentPath(1), int64(firstBatchOffset+page*pageBytes), make([]byte, pageBytes))
			var replayed Batch
			_, err = Open(newOptions(fileSystem), func(batch Batch) error { replayed = batch; return nil })
			require.NoError(t, err)
			require.True(t, replayed.IsDamaged())
			require.Equal(t, manifest, replayed.Manifest)
			for offset := range body {
				_, isIntact := replayed.ReadBody(offset, 1)
				require.Equal(t, (layoutBytes+manifestBytes+offset)/pageContentBytes != page, isIntact)
			}
		}
	}
}

func TestLossOfBothManifestsIsCorruption(t *testing.T) {
	const batchCount = 15 // The last batch is alone in segment 3.
	for index := range batchCount {
		for _, zeroedBytes := range []int{sectorBytes, pageBytes} {
			fileSystem, _ := createLog(t, batchCount, 0)
			for _, offset := range []int{0, minBatchBytes - zeroedBytes} {
				overwriteFile(t, fileSystem, getSegmentPath(uint64(1+index/7)), int64((1+index%7)*minBatchBytes+offset), make([]byte, zeroedBytes))
			}
			_, _, err := openLog(fileSystem)
			require.ErrorIs(t, err, ErrCorrupt, "index=%d", index)
		}
	}
}

func TestLostWriteBeforeLastBatchIsDamage(t *testing.T) {
	const batchCount = 15
	for index := range batchCount - 1 {
		fileSystem, batches := createLog(t, batchCount, 0)
		path, offset, filler := getSegmentPath(uint64(1+index/7)), int64(1+index%7)*minBatchBytes, make([]byte, minBatchBytes)
		stamp{}.stampSectors(filler, offset)
		overwriteFile(t, fileSystem, path, offset, filler[:pageBytes])
		_, replayed, err := openLog(fileSystem)
		require.NoError(t, err)
		require.Equal(t, 1, countLostBodies(t, batches, replayed))
		overwriteFile(t, fileSystem, path, offset, filler)
		_, _, err = openLog(fileSystem)
		require.ErrorIs(t, err, ErrCorrupt, "index=%d", index)
	}
}

// The body is a copy of a segment, whose stamps must not be taken for those of later batches.
func TestTornBatchIsDroppedAndStaysDropped(t *testing.T) {
	other, _ := createLog(t, 3, 0)
	body := readSegmentFile(t, other, 1)[:firstBatchOffset+3*minBatchBytes]
	for offset := int64(firstBatchOffset); offset < int64(firstBatchOffset+len(body)); offset += sectorBytes {
		fileSystem := vfs.NewMem()
		log, _, err := openLog(fileSystem)
		require.NoError(t, err)
		require.NoError(t, errors.Join(appendBatch(log, body), log.Close()))
		written, filler := slices.Clone(readSegmentFile(t, fileSystem, 1)[offset:][:sectorBytes]), make([]byte, sectorBytes)
		stamp{}.stampSectors(filler, offset)
		// In the second round, a later torn write supplies the sector that the dropped batch lacked.
		for _, sector := range [][]byte{filler, written} {
			overwriteFile(t, fileSystem, getSegmentPath(1), offset, sector)
			_, replayed, err := openLog(fileSystem)
			require.NoError(t, err)
			require.Empty(t, replayed, "offset=%d", offset)
		}
	}
}

func TestOpenFillsHolesOfInterruptedGrowth(t *testing.T) {
	fileSystem, _ := createLog(t, 1, 0)
	overwriteFile(t, fileSystem, getSegmentPath(1), int64(len(readSegmentFile(t, fileSystem, 1))), make([]byte, 2*maxGrowthBytes+1))
	_, _, err := openLog(fileSystem)
	require.NoError(t, err)
	data := readSegmentFile(t, fileSystem, 1)
	for offset := firstBatchOffset; offset < len(data); offset += sectorBytes {
		_, isValid := decodeStamp(data, offset)
		require.True(t, isValid, "offset=%d", offset)
	}
}

func TestUnreadablePageIsDamageButUnreadableDeviceIsNot(t *testing.T) {
	for _, lastOffset := range []int64{firstBatchOffset, 1 << 40} {
		fileSystem, batches := createLog(t, 2, 0)
		_, replayed, err := openLog(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileRead ||
				operation.Kind == errorfs.OpFileReadAt && operation.Offset >= firstBatchOffset && operation.Offset <= lastOffset {
				return syscall.EIO
			}
			return nil
		})))
		if lastOffset == firstBatchOffset {
			require.NoError(t, err)
			require.Equal(t, [][]byte{lostBody, batches[1]}, replayed)
		} else {
			require.ErrorIs(t, err, syscall.EIO)
			require.NotErrorIs(t, err, ErrCorrupt)
		}
	}
}
