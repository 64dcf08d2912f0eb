package multiraft

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/raftlog"
)

func newTestReplay(flushedIndex uint64) *logReplay {
	return &logReplay{
		stored: storeMetadata{id: 1}, flushedIndexes: map[protocol.RangeID]uint64{7: flushedIndex},
		logs: map[protocol.RangeID]*rangeLog{}, lastPositions: map[*rangeLog]position{}, observedCounters: liveness.NewObservedCounters(),
	}
}

func TestReplayKeepsPrefixOfLog(t *testing.T) {
	type record struct {
		firstIndex, lastIndex, term uint64
		isLost                      bool
	}
	for name, test := range map[string]struct {
		flushedIndex uint64
		records      []record
		expectedLast position
	}{
		"entries after a gap are ignored":    {1, []record{{2, 4, 2, false}, {5, 6, 2, true}, {7, 9, 2, false}}, position{Index: 4, Term: 2}},
		"a later record fills the gap":       {1, []record{{2, 4, 2, false}, {5, 6, 2, true}, {7, 9, 2, false}, {5, 7, 3, false}}, position{Index: 7, Term: 3}},
		"the rows cover the gap":             {6, []record{{2, 4, 2, false}, {5, 6, 2, true}, {7, 9, 2, false}}, position{Index: 9, Term: 2}},
		"the rows cover a part of the gap":   {5, []record{{2, 4, 2, false}, {5, 6, 2, true}, {7, 9, 2, false}}, position{Index: 4, Term: 2}},
		"a lost record still removes a tail": {1, []record{{2, 8, 2, false}, {5, 6, 3, true}, {7, 9, 3, false}}, position{Index: 4, Term: 2}},
	} {
		replay := newTestReplay(test.flushedIndex)
		for _, written := range test.records {
			var entries []*raftpb.Entry
			for index := written.firstIndex; index <= written.lastIndex; index++ {
				entries = append(entries, newEntry(raftpb.EntryNormal, position{Index: index, Term: written.term}, nil))
			}
			var records recordBuffer
			records.appendRecord(recordSummary{rangeID: 7, term: written.term, vote: written.lastIndex, last: position{Index: written.lastIndex, Term: written.term}}, entries)
			if written.isLost {
				records.body = nil
			}
			reader := codec.NewReader(records.summaries)
			require.NoError(t, replay.replayRecord(readRecordSummary(&reader), records.body), name)
			require.Equal(t, [2]uint64{written.term, written.lastIndex}, [2]uint64{replay.logs[7].term, replay.logs[7].vote}, name)
		}
		require.Equal(t, test.expectedLast, replay.logs[7].getLastPosition(), name)
	}
}

// FuzzLogBatch requires an error, or logs whose size matches their entries. An empty manifest makes
// body a batch of format 1.
func FuzzLogBatch(f *testing.F) {
	var records recordBuffer
	for _, firstIndex := range []uint64{5, 6} {
		records.appendRecord(recordSummary{rangeID: 7, replicaID: 1, term: 3, last: position{Index: firstIndex + 1, Term: 3}}, newSampleEntries(firstIndex))
	}
	newHeader := func() []byte {
		return batchHeader{storeID: 1, counter: 4}.encodeWithCounters(liveness.NewObservedCounters())
	}
	f.Add(append(newHeader(), records.summaries...), records.body)
	f.Add([]byte{}, appendEntries(append(newHeader(), 7, 1, 3, 2, 5, 0), newSampleEntries(5)))
	f.Fuzz(func(t *testing.T, manifest, body []byte) {
		options, replay := raftlog.Options{FS: vfs.NewMem(), Directory: "log", SegmentBytes: 1 << 20}, newTestReplay(4)
		log, err := raftlog.Open(options, nil)
		require.NoError(t, err)
		if converter := newFormat1Converter(); len(manifest) > 0 {
			err = log.Append([][]byte{manifest}, [][]byte{body})
		} else if err = converter.ConvertBatch(body, log); err == nil {
			err = converter.FlushBatches(log)
		}
		if err == nil {
			_, err = raftlog.Open(options, replay.replayBatch)
		}
		if err != nil {
			require.ErrorIs(t, err, errInconsistent)
			return
		}
		for _, replayed := range replay.logs {
			entries := replayed.getEntries(replayed.base.Index+1, replayed.getLastIndex()+1, math.MaxUint64)
			require.Len(t, entries, len(replayed.entries.items))
			require.Equal(t, measureEntries(entries), replayed.entryBytes)
		}
	})
}

func TestMigrationKeepsObservedCounters(t *testing.T) {
	expected := codec.AppendUvarint(codec.AppendUint64([]byte{1}, protocol.StoreID(9)), 77)
	options := raftlog.Options{FS: vfs.NewMem(), Directory: "/log", SegmentBytes: 1 << 20}
	log, err := raftlog.Open(options, nil)
	require.NoError(t, err)
	converter, header := newFormat1Converter(), append(codec.AppendUint64(nil, protocol.StoreID(1)), 5, 0)
	require.NoError(t, converter.ConvertBatch(append(header, expected...), log))
	require.NoError(t, converter.FlushBatches(log))
	require.NoError(t, log.Close())

	replay := newTestReplay(0)
	log, err = raftlog.Open(options, replay.replayBatch)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	replay.observedCounters.MarkAllChanged()
	require.Equal(t, expected, replay.observedCounters.AppendChanges(nil))
}
