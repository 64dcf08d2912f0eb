// Package mvcctest runs the state machines of package mvcc over real in-memory storage, without
// Raft, for tests.
package mvcctest

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"sort"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
)

// Store leads one replica of every range. It starts with one range per table.
type Store struct {
	// GetTime is the clock of the state machines. The default always returns zero.
	GetTime func() time.Duration
	// While PostponesReads is set, detached reads wait for RunPostponedReads. While RefusesReads is set, refusable ones are refused.
	PostponesReads, RefusesReads bool

	t              testing.TB
	engine         *storage.Engine
	cache          *mvcc.Cache
	hosts          []*host
	lastTicket     int
	queue          []queuedWrite
	lastSequence   uint64
	postponedReads []func()
	fileReadCount  *atomic.Int64
}

// host implements multiraft.Host.
type host struct {
	store      *Store
	descriptor *protocol.Descriptor
	rows       *storage.Range
	machine    multiraft.StateMachine
	reads      map[int]func(result []byte)
}

func (h *host) GetDescriptor() *protocol.Descriptor { return h.descriptor }
func (h *host) GetRows() *storage.Range             { return h.rows }
func (h *host) GetTime() time.Duration              { return h.store.GetTime() }
func (h *host) RunOffLoop(task func())              { task() }
func (h *host) RunGuarded(function func())          { function() }
func (h *host) Propose([]byte)                      { panic("mvcc must not propose operations") }

func (h *host) CompleteRead(ticket multiraft.ReadTicket, result []byte) {
	number := *getTicketNumber(&ticket)
	done := h.reads[number]
	require.NotNil(h.store.t, done, "ticket %d is invalid or was completed twice", number)
	delete(h.reads, number)
	done(bytes.Clone(result))
}

func (h *host) DetachRead(ticket multiraft.ReadTicket, read multiraft.DetachedRead) {
	if h.store.RefusesReads && read.Refusal != nil {
		read.Compute = func() []byte { return read.Refusal }
	}
	complete := func() {
		defer read.Rows.Close()
		h.CompleteRead(ticket, read.Compute())
	}
	if h.store.PostponesReads {
		h.store.postponedReads = append(h.store.postponedReads, complete)
	} else {
		complete()
	}
}

// RunPostponedReads completes them, the newest first, and returns their number.
func (s *Store) RunPostponedReads() (count int) {
	for _, complete := range slices.Backward(s.postponedReads) {
		complete()
	}
	count, s.postponedReads = len(s.postponedReads), nil
	return count
}

// CountFileReads returns the number of all file reads so far.
func (s *Store) CountFileReads() int64 { return s.fileReadCount.Load() }

// GetCache returns the account cache.
func (s *Store) GetCache() *mvcc.Cache { return s.cache }

// getTicketNumber exposes the integer field of a ticket, which only multiraft can set otherwise.
func getTicketNumber(ticket *multiraft.ReadTicket) *int {
	return (*int)(reflect.ValueOf(ticket).Elem().FieldByName("index").Addr().UnsafePointer())
}

// NewStore returns an empty store whose account cache has cacheBytes.
func NewStore(t testing.TB, cacheBytes int64) *Store {
	fileReadCount := new(atomic.Int64)
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			fileReadCount.Add(1)
		}
		return nil
	}))
	engine, err := storage.Open(storage.Options{
		FS: files, Directory: "data", CacheBytes: 256 << 20, IsDeterministic: true,
		Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	store := &Store{GetTime: func() time.Duration { return 0 }, t: t, engine: engine, cache: mvcc.NewCache(cacheBytes), fileReadCount: fileReadCount}
	for _, table := range []keyspace.Table{keyspace.TableAccount, keyspace.TableEvidence, keyspace.TableRequest, keyspace.TableJournal} {
		store.hosts = append(store.hosts, store.openHost(table.GetStartKey(), table.GetEndKey(), engine.OpenRange(table.GetStartKey(), table.GetEndKey()), nil))
	}
	return store
}

func (s *Store) openHost(startKey, endKey []byte, rows *storage.Range, state []byte) *host {
	opened := &host{store: s, descriptor: &protocol.Descriptor{Replicas: make([]protocol.Replica, 1), StartKey: startKey, EndKey: endKey}, rows: rows, reads: map[int]func([]byte){}}
	opened.machine = s.cache.Open(opened, state)
	opened.machine.SetLeader(true)
	return opened
}

// closeMachine returns the Save state, and answers the waiting reads with a nil result.
func (h *host) closeMachine() []byte {
	state := h.machine.Save()
	h.machine.Close()
	for _, number := range slices.Sorted(maps.Keys(h.reads)) {
		h.reads[number](nil)
	}
	clear(h.reads)
	return state
}

func (s *Store) findIndex(key []byte) int {
	return sort.Search(len(s.hosts)-1, func(index int) bool { return bytes.Compare(key, s.hosts[index].descriptor.EndKey) < 0 })
}

// GetHost returns the host of the range that contains key.
func (s *Store) GetHost(key []byte) multiraft.Host { return s.hosts[s.findIndex(key)] }

// GetMachine returns the state machine of the range that contains key.
func (s *Store) GetMachine(key []byte) *mvcc.Machine {
	machine, _ := s.hosts[s.findIndex(key)].machine.(*mvcc.Machine)
	return machine
}

// Apply executes a write on the range that contains key.
func (s *Store) Apply(key, operation []byte) []byte {
	batch := s.OpenBatch(key, operation)
	results := codec.NewReader(batch.ApplyAsLeader(1, nil, nil))
	require.NoError(s.t, batch.Close())
	return results.ReadBytes()
}

// OpenBatch encodes operations as a log entry of the range that contains key, and opens that.
func (s *Store) OpenBatch(key []byte, operations ...[]byte) multiraft.Batch {
	var joined []byte
	for _, operation := range operations {
		joined = codec.AppendBytes(joined, operation)
	}
	return s.GetMachine(key).OpenBatch(s.GetMachine(key).EncodeOperations(nil, joined))
}

// Read executes a query on the range that contains key, and calls done now or later. The result is
// nil if the state machine is closed first. done must not use the store.
func (s *Store) Read(key, operation []byte, done func(result []byte)) {
	var ticket multiraft.ReadTicket
	s.lastTicket++
	*getTicketNumber(&ticket) = s.lastTicket
	target := s.hosts[s.findIndex(key)]
	target.reads[s.lastTicket] = done
	if result := target.machine.Read(operation, nil, ticket); len(result) > 0 {
		target.CompleteRead(ticket, result)
	}
}

// Reopen saves and closes the state machine of the range that contains key, and opens a new one.
func (s *Store) Reopen(key []byte) {
	index := s.findIndex(key)
	old := s.hosts[index]
	startKey, endKey, state := old.descriptor.StartKey, old.descriptor.EndKey, old.closeMachine()
	// Closing another machine makes this one scan for its locks, as after a restart.
	s.openHost(startKey, endKey, s.engine.OpenRange(startKey, endKey), nil).closeMachine()
	s.hosts[index] = s.openHost(startKey, endKey, old.rows, state)
}

// Split splits at the valid split key nearest to key, and returns that key, or nil if there is none.
func (s *Store) Split(key []byte) []byte {
	index := s.findIndex(key)
	old := s.hosts[index]
	if key = old.machine.AlignSplitKey(key); key == nil {
		return nil
	}
	require.Equal(s.t, key, old.machine.AlignSplitKey(key), "an aligned key must be valid")
	state := old.closeMachine()
	right := s.openHost(key, old.descriptor.EndKey, old.rows.Split(key), state)
	s.hosts = slices.Replace(s.hosts, index, index+1, s.openHost(old.descriptor.StartKey, key, old.rows, state), right)
	return key
}

// Flush saves all ranges and writes their buffers to Pebble.
func (s *Store) Flush() {
	var ranges []*storage.Range
	for _, saved := range s.hosts {
		saved.machine.Save()
		ranges = append(ranges, saved.rows)
	}
	flush := s.engine.BeginFlush(ranges, nil)
	require.NoError(s.t, flush.Write())
	flush.Finish()
}

// Dump saves all ranges and lists their states and the rows of columns.
func (s *Store) Dump(columns ...storage.Column) (lines []string) {
	for _, dumped := range s.hosts {
		state := dumped.machine.Save()
		if slices.Contains(columns, storage.ColumnData) {
			lines = append(lines, fmt.Sprintf("range %x: %x", dumped.descriptor.StartKey, state))
		}
		for _, column := range columns {
			dumped.rows.Scan(column, dumped.descriptor.StartKey, nil, func(key, value []byte) bool {
				lines = append(lines, fmt.Sprintf("%d %x: %x", column, key, value))
				return true
			})
		}
	}
	return lines
}

// GetBufferedBytes returns the size of the write-back buffer of the range that contains key.
func (s *Store) GetBufferedBytes(key []byte) int {
	return s.hosts[s.findIndex(key)].rows.GetBufferedBytes()
}

// VisitBusyLeaders calls visit for each state machine that is busy.
func (s *Store) VisitBusyLeaders(visit func(multiraft.StateMachine)) {
	for _, visited := range s.hosts {
		if visited.machine.IsBusy() {
			visit(visited.machine)
		}
	}
}

// VisitLeaders calls visit for each range that starts in [startKey, endKey), and then done.
func (s *Store) VisitLeaders(startKey, endKey []byte, visit func(*protocol.Descriptor, multiraft.StateMachine), done func()) {
	defer done()
	for _, visited := range s.hosts {
		if key := visited.descriptor.StartKey; bytes.Compare(startKey, key) <= 0 && bytes.Compare(key, endKey) < 0 {
			visit(visited.descriptor, visited.machine)
		}
	}
}
