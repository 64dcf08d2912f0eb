package sealer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/mvcc/mvcctest"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// newSteadyStore has a record every 50 ms for duration.
func newSteadyStore(t *testing.T, duration time.Duration) *mvcctest.Store {
	const recordInterval = 50 * time.Millisecond
	store := mvcctest.NewStore(t, 1<<20)
	for start := uint64(recordInterval); start < uint64(duration); start += uint64(recordInterval) {
		key := keyspace.AppendEvidenceKey(nil, 0, start)
		store.Apply(key, mvcc.AppendPrewriteEvidence(nil, key, &mvcc.Attempt{StartTimestamp: start}, []byte{byte(evidence.SchemeEd25519)}))
		store.Apply(key, mvcc.AppendResolveLock(nil, key, start, start+1))
	}
	return store
}

func TestStandbyReplacesASealerThatKeepsFallingBehind(t *testing.T) {
	world, store := simworld.New(1), newSteadyStore(t, time.Minute)
	defer world.Close()
	slow := &modelledGateway{process: world.NewProcess("slow"), store: store, latency: time.Millisecond, scanDelay: 200 * time.Millisecond}
	fast := &modelledGateway{process: world.NewProcess("fast"), store: store, latency: time.Millisecond}
	active := slow.startSealer(slow.process, 1, 0)
	eventloop.Repeat(slow.process, time.Second, func() { slow.scanDelay += 40 * time.Millisecond })
	require.True(t, world.RunUntil(5*time.Second, func() bool { return active.GetLastHead().Tree.Size > 0 }))
	standby := fast.startSealer(fast.process, 1, 0)
	require.False(t, world.RunUntil(50*time.Second, func() bool { return world.Now()-time.Duration(standby.GetLastHead().Timestamp) > 7*time.Second }))
	require.True(t, standby.IsActive())
}

func TestStandbysLeaveASlowSealerAloneUntilItDies(t *testing.T) {
	const duration = 90 * time.Second
	world, store := simworld.New(1), newSteadyStore(t, 2*duration)
	defer world.Close()
	var gateways []*modelledGateway
	var services []*sealer.Sealer
	for index := range 8 {
		g := &modelledGateway{process: world.NewProcess(fmt.Sprint("gateway-", index)), store: store, latency: 20 * time.Millisecond, scanDelay: time.Second}
		gateways, services = append(gateways, g), append(services, g.startSealer(g.process, 1, 0))
	}
	world.RunFor(duration / 3)
	activeIndex, firstScanCounts := findNewestSealer(services), make([]int, len(gateways))
	for index, g := range gateways {
		firstScanCounts[index] = g.scanCount
	}
	world.RunFor(duration * 2 / 3)
	for index, g := range gateways {
		require.Equal(t, index == activeIndex, g.scanCount > firstScanCounts[index], "gateway_index=%d", index)
	}

	gateways[activeIndex].process.Kill(false)
	require.True(t, world.RunUntil(20*time.Second, func() bool { return findNewestSealer(services) != activeIndex }))
}

// findNewestSealer returns the index of the service that has written the head with the highest timestamp.
func findNewestSealer(services []*sealer.Sealer) (newestIndex int) {
	var newestTimestamp uint64
	for index, service := range services {
		if timestamp := service.GetLastHead().Timestamp; service.IsActive() && timestamp > newestTimestamp {
			newestIndex, newestTimestamp = index, timestamp
		}
	}
	return newestIndex
}
