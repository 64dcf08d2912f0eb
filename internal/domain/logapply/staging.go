package logapply

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
)

// Divisors of the memory of a restore. There are two write buffers, and the heap can double.
const (
	blockCacheDivisor   = 4
	accountCacheDivisor = 8
	bufferDivisor       = 16
)

// GetHeapLimit returns the part of the memoryBytes of OpenStaging that is left for the Go heap.
func GetHeapLimit(memoryBytes int64) int64 { return memoryBytes - memoryBytes/blockCacheDivisor }

// Staging holds the whole ledger in one storage engine, with one unreplicated range per table.
// Its rows come from the same state machine as those of a running cluster.
type Staging struct {
	// AcceptsRepeatedKeys lets the request row of a key keep the first of several outcomes. Otherwise a second one fails its batch.
	AcceptsRepeatedKeys bool

	engine *storage.Engine
	// tables ends with archive, which takes no operation of a batch.
	tables      []*stagedTable
	archive     *stagedTable
	bufferBytes int
	// flush is written in the background, which then sends its result to flushErrors.
	flush       *storage.Flush
	flushErrors chan error
	oracleState []byte
	// cutoffTimestamp and tailCount are those of StartAfterHistory, or zero.
	cutoffTimestamp uint64
	tailCount       int
}

// stagedTable is the multiraft.Host of one table. The other methods of Host serve only reads and leaders.
type stagedTable struct {
	multiraft.Host
	descriptor protocol.Descriptor
	rows       *storage.Range
	machine    *mvcc.Machine
	// state is set by FinishWrites.
	state, detachedResult []byte
	// isArchived means that the table has only its retained rows left.
	isArchived bool
}

func (t *stagedTable) RunOffLoop(task func()) { task() }

func (t *stagedTable) GetDescriptor() *protocol.Descriptor { return &t.descriptor }
func (t *stagedTable) GetRows() *storage.Range             { return t.rows }
func (t *stagedTable) GetTime() time.Duration              { return 0 }
func (t *stagedTable) getTable() keyspace.Table            { return keyspace.GetTable(t.descriptor.StartKey) }

// OpenStaging creates an empty ledger in directory. fail is that of storage.Options.
func OpenStaging(fs vfs.FS, directory string, memoryBytes int64, fail func(error)) (*Staging, error) {
	engine, err := storage.Open(storage.Options{FS: fs, Directory: directory, CacheBytes: memoryBytes / blockCacheDivisor, Fail: fail})
	if err != nil {
		return nil, err
	}
	s := &Staging{engine: engine, bufferBytes: int(memoryBytes / bufferDivisor), flushErrors: make(chan error, 1)}
	cache := mvcc.NewCache(memoryBytes / accountCacheDivisor)
	addTable := func(startKey, endKey []byte) *stagedTable {
		staged := &stagedTable{descriptor: protocol.Descriptor{StartKey: startKey, EndKey: endKey}, rows: engine.OpenRange(startKey, endKey)}
		staged.machine = cache.Open(staged, nil).(*mvcc.Machine)
		s.tables = append(s.tables, staged)
		return staged
	}
	for table := keyspace.TableAccount; table < keyspace.TableJournal; table++ {
		addTable(table.GetStartKey(), table.GetEndKey())
	}
	addTable(keyspace.TableJournal.GetStartKey(), keyspace.GetArchiveStartKey())
	s.archive = addTable(keyspace.GetArchiveStartKey(), keyspace.TableJournal.GetEndKey())
	return s, nil
}

// SetJournalOffset makes the journal begin at startBundle, for a part of the log. It must precede the first batch.
func (s *Staging) SetJournalOffset(startBundle uint64) {
	for _, table := range s.tables {
		if key := sealer.GetJournalKey(); table.descriptor.ContainsKey(key) {
			table.rows.Set(storage.ColumnData, key, mvcc.EncodeJournalOffset(startBundle))
		}
	}
}

// ApplyBatch applies the operations of all tables in parallel.
func (s *Staging) ApplyBatch(writes *Batch) error {
	var group errgroup.Group
	for _, table := range s.tables[:len(s.tables)-1] {
		group.Go(func() error {
			var result []byte
			for _, write := range writes[table.getTable()] {
				result = table.machine.Apply(write.Payload, result[:0])
				status, _ := mvcc.CutStatus(result)
				if isRepeated := status == mvcc.StatusFinal && table.getTable() == keyspace.TableRequest; isRepeated && status != write.ExpectedStatus && !s.AcceptsRepeatedKeys {
					return fmt.Errorf("the backup contradicts itself: request_digest=%x has two outcomes; if the ledger has run the release b2df62df, see --accept-repeated-keys",
						mvcc.GetOperationKey(write.Payload)[1:])
				} else if !isRepeated && status != write.ExpectedStatus {
					return fmt.Errorf("the backup contradicts itself: operation %.48x has status=%d, expected %d", write.Payload, status, write.ExpectedStatus)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return s.flushFullBuffers()
}

func (s *Staging) flushFullBuffers() error {
	bufferedBytes := 0
	for _, table := range s.tables {
		bufferedBytes += table.rows.GetBufferedBytes()
	}
	if bufferedBytes < s.bufferBytes {
		return nil
	}
	return s.startFlush()
}

func (s *Staging) startFlush() error {
	if err := s.waitForFlush(); err != nil {
		return err
	}
	var ranges []*storage.Range
	for _, table := range s.tables {
		ranges = append(ranges, table.rows)
	}
	s.flush = s.engine.BeginFlush(ranges, nil)
	go func() { s.flushErrors <- s.flush.Write() }()
	return nil
}

func (s *Staging) waitForFlush() error {
	if s.flush == nil {
		return nil
	}
	err := <-s.flushErrors
	s.flush.Finish()
	s.flush = nil
	return err
}

// FinishWrites makes timestamp the bound below which the new cluster adds nothing, and flushes all rows.
func (s *Staging) FinishWrites(timestamp uint64) error {
	var writes Batch
	writes.addWrites(keyspace.TableEvidence, mvcc.AppendCloseRange(nil, keyspace.TableEvidence.GetStartKey(), timestamp))
	if err := s.ApplyBatch(&writes); err != nil {
		return err
	}
	s.oracleState = oracle.EncodeState(timestamp)
	for _, table := range s.tables {
		table.state = table.machine.Save()
	}
	if err := s.startFlush(); err != nil {
		return err
	}
	return s.waitForFlush()
}

// ListSplitKeys returns valid split keys about rangeBytes of uncompressed rows apart. Placement
// would split a large range later, except one of old evidence.
func (s *Staging) ListSplitKeys(rangeBytes int) (splitKeys [][]byte) {
	for _, table := range s.tables {
		var candidates [][]byte
		byteCount, column := 0, storage.ColumnData
		if table.isArchived {
			column, splitKeys = storage.ColumnRetained, append(splitKeys, keyspace.GetArchiveStartKey())
		}
		table.rows.Scan(column, nil, nil, func(key, row []byte) bool {
			if byteCount += len(key) + len(row); byteCount > rangeBytes {
				candidates, byteCount = append(candidates, bytes.Clone(key)), 0
			}
			return true
		})
		for _, candidate := range candidates {
			if key := table.machine.AlignSplitKey(candidate); key != nil {
				splitKeys = append(splitKeys, key)
			}
		}
	}
	return append(splitKeys, s.listHistoryEndKeys()...)
}

// ReadRange is a multiraft.ReadInitialRange. As after a split, each range has its table's state.
func (s *Staging) ReadRange(descriptor *protocol.Descriptor) (*storage.Snapshot, []byte) {
	var state []byte
	if keyspace.GetTable(descriptor.StartKey) == keyspace.TableOracle {
		state = s.oracleState
	}
	for _, table := range s.tables {
		if table.descriptor.ContainsKey(descriptor.StartKey) {
			state = table.state
		}
	}
	return s.engine.OpenRange(descriptor.StartKey, descriptor.EndKey).NewSnapshot(), state
}

// ScanRows visits the evidence, journal or archived rows in [startKey, endKey), after FinishWrites. It may run concurrently.
func (s *Staging) ScanRows(startKey, endKey []byte, visit func(key, row []byte) bool) {
	needsMore := true
	for _, table := range s.tables {
		if span := &table.descriptor; needsMore && bytes.Compare(startKey, span.EndKey) < 0 && bytes.Compare(span.StartKey, endKey) < 0 {
			rows := s.engine.OpenRange(span.StartKey, span.EndKey).NewFrozenSnapshot(storage.ColumnData, startKey, endKey)
			rows.Scan(func(key, row []byte) bool {
				needsMore = visit(key, row)
				return needsMore
			})
			rows.Close()
		}
	}
}

// CloseEngine waits for a running flush, and releases the directory.
func (s *Staging) CloseEngine() error { return errors.Join(s.waitForFlush(), s.engine.Close()) }
