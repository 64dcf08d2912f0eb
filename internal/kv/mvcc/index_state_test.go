package mvcc_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/versions"
)

// The saved state is part of a range's checksum and of its snapshots.
func TestUnwrittenIndexRangeSavesTheStateOfItsPeers(t *testing.T) {
	f, indexKey := newFixture(t), keyspace.AppendIndexKey(nil, []byte{1})
	journalState := f.GetMachine(indexKey).Save()
	require.Equal(t, indexKey, f.Split(indexKey))
	version, cache := versions.NewTracker(versions.Extensions-1), mvcc.NewCache(1<<20)
	cache.SetVersion(version)
	machine := cache.Open(f.GetHost(indexKey), journalState)
	require.Equal(t, journalState, machine.Save())

	version.ObserveVersion(versions.Extensions)
	require.Equal(t, slices.Concat(journalState, []byte{0, 0}), machine.Save())
}
