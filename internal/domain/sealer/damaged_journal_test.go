package sealer_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/mvcc/mvcctest"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// newFilledStore returns a store without a journal. All such stores have the same records.
func newFilledStore(t *testing.T) (*mvcctest.Store, []txn.Evidence) {
	world, store := simworld.New(1), mvcctest.NewStore(t, 1<<20)
	defer world.Close()
	return store, fillUnevenTails(world, store, 1)
}

func startModelledSealer(world *simworld.World, name string, store *mvcctest.Store) (*modelledGateway, *sealer.Sealer) {
	g := &modelledGateway{process: world.NewProcess(name), store: store, latency: time.Millisecond}
	return g, g.startSealer(g.process, 1, 0)
}

// readJournalRow returns the row without the status.
func readJournalRow(store *mvcctest.Store, key []byte) (row []byte) {
	store.Read(key, mvcc.AppendReadJournal(nil, key), func(result []byte) { row = bytes.Clone(result[1:]) })
	return row
}

func readJournalHead(t *testing.T, store *mvcctest.Store) mvcc.JournalHead {
	head, _, err := mvcc.DecodeJournalHead(readJournalRow(store, sealer.GetJournalKey()))
	require.NoError(t, err)
	return head
}

// The second store stands for a journal that was set back, and whose version then passes that of the first sealer's head.
func TestSealerNeverAppendsToHeadOfLostHistory(t *testing.T) {
	world := simworld.New(1)
	defer world.Close()
	lostStore, records := newFilledStore(t)
	gateway, service := startModelledSealer(world, "first", lostStore)
	require.True(t, world.RunUntil(time.Minute, func() bool { return service.GetLastHead().Tree.Size > 5000 }))
	require.Less(t, service.GetLastHead().Tree.Size+2*evidence.BundleSize, uint64(len(records)))

	gateway.store, _ = newFilledStore(t)
	world.RunFor(10 * time.Second)
	other := gateway.startSealer(gateway.process, 1, 0)
	world.RunFor(time.Minute)
	require.EqualValues(t, len(records)/evidence.BundleSize, readJournalHead(t, gateway.store).ItemCount)
	require.EqualValues(t, len(records), service.GetLastHead().Tree.Size)
	require.Equal(t, other.GetLastHead().Tree, service.GetLastHead().Tree)
}

func TestLogIsReadFromJournalWithMisplacedItems(t *testing.T) {
	world := simworld.New(1)
	defer world.Close()
	intactStore, records := newFilledStore(t)
	intactGateway, _ := startModelledSealer(world, "intact", intactStore)
	world.RunFor(10 * time.Second)
	intactGateway.process.Kill(true)
	head := readJournalHead(t, intactStore)
	require.EqualValues(t, len(records)/evidence.BundleSize, head.ItemCount)
	var items [][]byte
	for index := range head.ItemCount {
		items = append(items, readJournalRow(intactStore, keyspace.AppendDescending(sealer.GetJournalKey(), index)))
	}
	for name, testCase := range map[string]struct {
		items         [][]byte
		expectedError string
	}{
		"duplicates":          {items: slices.Concat(items[:7], items[2:])},
		"repeated duplicates": {items: slices.Concat(items[:3], items[:9], items[8:], items[len(items)-2:])},
		"missing item":        {items: items[1:], expectedError: "is damaged: it has item_count="},
		"swapped items":       {items: slices.Concat(items[1:2], items[:1], items[2:]), expectedError: "is damaged: bundle 0 has hash_count=2, expected 1"},
	} {
		t.Run(name, func(t *testing.T) {
			store, _ := newFilledStore(t)
			store.Apply(sealer.GetJournalKey(), mvcc.AppendJournalAppend(nil, sealer.GetJournalKey(), 1, 0, head.Value, testCase.items))
			gateway, service := startModelledSealer(world, name, store)
			defer gateway.process.Kill(true)
			var cursor sealer.Cursor
			var err error
			isDone := false
			gateway.process.Post(func() {
				eventloop.Spawn(gateway.process, func(task *eventloop.Task) {
					for cursor = sealer.NewCursor(evidence.Tree{}, nil); err == nil && cursor.TreeSize < uint64(len(records)); {
						var page sealer.ReleasedPage
						page, err = service.ReadAfterCursor(task, cursor, 1000, gateway.process.Now()+time.Minute)
						cursor = sealer.NewCursor(page.Prefix, page.Leaves)
					}
					isDone = true
				})
			})
			require.True(t, world.RunUntil(time.Minute, func() bool { return isDone }))
			if testCase.expectedError != "" {
				require.ErrorContains(t, err, testCase.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, sealer.NewCursor(service.GetLastHead().Tree, nil), cursor)
		})
	}
}
