package oracle

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
)

func encodeTailChange(changeIndex, tailCount int) []byte {
	return append(codec.AppendUint64([]byte{operationChangeTailCount}, uint64(changeIndex)), byte(tailCount-1))
}

func TestTailCountOfADeliveredTimestampIsFinal(t *testing.T) {
	for seed := range uint64(10) {
		fake := newFakeRange(t, seed)
		random := fake.world.GetRandom()
		clients := []*Client{NewClient(fake.process, fake), NewClient(fake.process, fake)}
		observedCounts := make(map[uint64]int)
		var applied []keyspace.TailChange
		for range 1000 {
			client := clients[random.IntN(len(clients))]
			waiter := WaiterFunc(func(timestamp uint64, err error) {
				require.NoError(t, err)
				changes, knownTimestamp := client.GetTailChanges()
				require.GreaterOrEqual(t, knownTimestamp, timestamp)
				observedCounts[timestamp] = keyspace.TailSchedule{InitialCount: 1, Changes: changes}.GetMaxCount(timestamp, timestamp)
			})
			switch random.IntN(20) {
			case 0, 1:
				fake.changeLeader()
			case 2:
				fake.process.LostUptime += fake.world.DrawDuration(-time.Hour, time.Hour)
			case 3:
				isAutomatic, operation := len(applied)%3 == 1, encodeTailChange(len(applied), 1+random.IntN(keyspace.MaxTailCount))
				if isAutomatic {
					operation = append(operation, 1)
				}
				fake.machine.Apply(operation, nil)
				require.Equal(t, isAutomatic, fake.clock.machine.tailChanges[len(applied)].IsAutomatic)
				applied = append(applied, fake.clock.machine.tailChanges[len(applied)])
			case 4, 5, 6:
				client.GetBlock(100, math.MaxInt64, waiter)
			default:
				client.GetTimestamp(math.MaxInt64, waiter)
			}
			fake.world.RunFor(fake.world.DrawDuration(0, 20*time.Millisecond))
		}
		require.Equal(t, applied, fake.clock.machine.tailChanges)
		require.Greater(t, len(observedCounts), 500)
		for timestamp, count := range observedCounts {
			require.Equal(t, keyspace.TailSchedule{InitialCount: 1, Changes: applied}.GetMaxCount(timestamp, timestamp), count, "seed=%d timestamp=%d", seed, timestamp)
		}
	}
}

func TestTailChangeAppliesOnlyAtItsIndex(t *testing.T) {
	fake := newFakeRange(t, 1)
	for _, change := range [][2]int{{1, 5}, {0, 2}, {1, 3}, {0, 2}} {
		fake.machine.Apply(encodeTailChange(change[0], change[1]), nil)
	}
	changes := fake.clock.machine.tailChanges
	require.Len(t, changes, 2)
	require.Equal(t, []int{2, 3}, []int{changes[0].TailCount, changes[1].TailCount})
	for changeIndex := range MaxTailChangeCount + 1 {
		fake.machine.Apply(encodeTailChange(changeIndex, 1), nil)
	}
	require.Len(t, fake.clock.machine.tailChanges, MaxTailChangeCount)
}
