package core

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

func TestHashBoundsCoverAShareOfEachRange(t *testing.T) {
	const table = byte(keyspace.TableAccount)
	descriptors := []*protocol.Descriptor{
		{StartKey: []byte{table}, EndKey: []byte{table, 0x10}},
		{StartKey: []byte{table, 0x10}, EndKey: []byte{table, 0x20}},
		{StartKey: []byte{table, 0x40, 0, 0, 1, 'a'}, EndKey: []byte{table, 0x40, 0, 0, 1, 'b'}},
		{StartKey: []byte{table, 0x80}, EndKey: []byte{table + 1}},
	}
	require.Equal(t, []uint32{0, 0x1fffffff, 0x80000000, math.MaxUint32}, computeHashBounds(descriptors, 100))
	require.Equal(t, []uint32{0, 0x07ffffff, 0x10000000, 0x17ffffff, 0x80000000, 0xbfffffff}, computeHashBounds(descriptors, 50))
	require.Empty(t, computeHashBounds(descriptors, 0))
}

func TestKeyHashIsThatOfTheClients(t *testing.T) {
	require.EqualValues(t, 0xe3069283, getKeyHash(keyspace.AppendAccountKey(nil, "123456789")))
	require.EqualValues(t, 0x01020304, getKeyHash(keyspace.AppendRequestKey(nil, [keyspace.DigestSize]byte{1, 2, 3, 4, 5})))
}

func TestClaimFollowsTheLoadOfTheLoop(t *testing.T) {
	policy, sample := claimPolicy{claim: fullClaim}, loadSample{}
	runSamples := func(count int, loadPercent time.Duration) (claim int) {
		for range count {
			sample.elapsed, sample.workDuration = sample.elapsed+loadSampleInterval, sample.workDuration+loadSampleInterval*loadPercent/100
			claim = policy.addSample(sample)
		}
		return claim
	}
	require.Equal(t, fullClaim, runSamples(10, sheddingLoadPercent-1))
	require.Equal(t, fullShare, runSamples(10, sheddingLoadPercent))
	require.Equal(t, fullShare, runSamples(10, claimingLoadPercent))
	require.Zero(t, runSamples(20, 100))
	require.Equal(t, fullClaim, runSamples(200, 0))
}
