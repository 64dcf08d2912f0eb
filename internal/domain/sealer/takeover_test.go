package sealer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/mvcc/mvcctest"
	"github.com/kalden/kalden/internal/testing/simworld"
)

func TestStandbysLeaveASlowSealerAloneUntilItDies(t *testing.T) {
	const duration, recordInterval = 90 * time.Second, 50 * time.Millisecond
	world, store := simworld.New(1), mvcctest.NewStore(t, 1<<20)
	defer world.Close()
	for start := uint64(recordInterval); start < uint64(2*duration); start += uint64(recordInterval) {
		key := keyspace.AppendEvidenceKey(nil, 0, start)
		store.Apply(key, mvcc.AppendPrewriteEvidence(nil, key, &mvcc.Attempt{StartTimestamp: start}, []byte{byte(evidence.SchemeEd25519)}))
		store.Apply(key, mvcc.AppendResolveLock(nil, key, start, start+1))
	}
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
