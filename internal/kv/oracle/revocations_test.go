package oracle

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
)

func encodeAnnouncement(keyID uint64) []byte {
	return codec.AppendUint64([]byte{operationAnnounceRevocation}, keyID)
}

func TestTimestampCarriesEveryEarlierAnnouncementOrAHigherFloor(t *testing.T) {
	for seed := range uint64(10) {
		fake := newFakeRange(t, seed)
		random := fake.world.GetRandom()
		clients := []*Client{NewClient(fake.process, fake), NewClient(fake.process, fake)}
		// lastTimestamps has, by key ID, a bound of the timestamps that were issued before its announcement.
		lastTimestamps, checkCount, floorCount := map[uint64]uint64{}, 0, 0
		laggingState := fake.machine.Save()
		for range 1000 {
			client := clients[random.IntN(len(clients))]
			waiter := WaiterFunc(func(timestamp uint64, err error) {
				require.NoError(t, err)
				known := client.GetRevocations()
				for keyID, lastTimestamp := range lastTimestamps {
					if checkCount++; timestamp > lastTimestamp && !known.HasKey(keyID) {
						floorCount++
						require.Greater(t, known.FloorTimestamp, lastTimestamp, "seed=%d key_id=%d", seed, keyID)
					}
				}
			})
			switch random.IntN(100) {
			case 0:
				limit := fake.clock.machine.limit
				fake.beginTerm(laggingState)
				fake.machine.Apply(EncodeRecovery(limit+uint64(time.Second), fake.clock.machine.tailChanges), nil)
				fake.changeLeader()
			case 1, 2:
				laggingState = fake.machine.Save()
			case 3, 4, 5, 6, 7:
				fake.changeLeader()
			case 8:
				fake.machine.Apply(encodeTailChange(len(fake.clock.machine.tailChanges), 2), nil)
			case 9, 10, 11, 12, 13:
				keyID := random.Uint64()
				lastTimestamps[keyID] = fake.clock.machine.leader.lastTimestamp
				fake.machine.Apply(encodeAnnouncement(keyID), nil)
			case 14, 15, 16, 17, 18, 19, 20:
				client.GetBlock(100, math.MaxInt64, waiter)
			default:
				client.GetTimestamp(math.MaxInt64, waiter)
			}
			fake.world.RunFor(fake.world.DrawDuration(0, 20*time.Millisecond))
		}
		require.Positive(t, floorCount)
		require.Greater(t, checkCount, floorCount+1000)
	}
}

func TestFullListOfRevocationsRaisesTheFloor(t *testing.T) {
	fake := newFakeRange(t, 1)
	machine := fake.clock.machine
	for keyID := range uint64(2 * maxAnnouncedKeyCount) {
		fake.machine.Apply(encodeAnnouncement(keyID/2), nil)
	}
	require.Len(t, machine.revocations.keyIDs, maxAnnouncedKeyCount)
	require.Zero(t, machine.revocations.FloorTimestamp)
	fake.machine.Apply(encodeAnnouncement(maxAnnouncedKeyCount), nil)
	require.Equal(t, []uint64{maxAnnouncedKeyCount}, machine.revocations.keyIDs)
	require.Greater(t, machine.revocations.FloorTimestamp, machine.limit)
}

// A log of wire version 3 must yield the state that it yielded then.
func TestRecoveryBeforeAnUpgradeKeepsTheStateVersion(t *testing.T) {
	fake := newFakeRange(t, 1)
	operation := EncodeRecovery(fake.clock.machine.limit+1, nil)
	operation[0] = operationRecover
	fake.machine.Apply(operation, nil)
	require.Equal(t, stateVersionEpoch, fake.machine.Save()[0])
}
