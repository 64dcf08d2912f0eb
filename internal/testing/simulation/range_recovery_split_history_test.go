package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
)

// splitHistoryTest splits the archive inside the history of payee, at timestamps that are not archived yet.
type splitHistoryTest struct {
	*rangeLossTest
	commits []uint64
}

func startSplitHistoryTest(t *testing.T) *splitHistoryTest {
	settings := archive.Settings{PeriodDuration: 40 * time.Second, PurgeDelay: time.Millisecond, CheckInterval: 50 * time.Millisecond}
	c := &splitHistoryTest{rangeLossTest: startIdleLossTest(t, ClusterOptions{NodeCount: 6, Archive: settings}, 1)}
	c.postTransfers(6)
	return c
}

func (c *splitHistoryTest) postTransfers(count int) {
	for range count {
		c.commits = append(c.commits, c.postTransfer(fmt.Sprint("key-", len(c.commits)), 1).CommitTimestamp)
	}
}

// missPass splits the archive at the descending timestamps, and gives the victims its first lostCount ranges. The survivor then misses a pass.
func (c *splitHistoryTest) missPass(lostCount int, timestamps ...uint64) {
	keys := [][]byte{keyspace.GetArchiveStartKey()}
	for _, timestamp := range timestamps {
		keys = append(keys, keyspace.AppendArchiveKey(nil, keyspace.AppendDescending(keyspace.AppendAccountKey(nil, "payee"), timestamp)))
	}
	for _, key := range keys {
		require.NoError(c.t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
			_, err := admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: key})
			return err
		}))
	}
	c.separateRanges(keys[:lostCount]...)
	c.lostKeys = nil
	require.Zero(c.t, c.countPurges())
	c.killNode(c.survivor, true)
	c.World.RunFor(45 * time.Second)
	require.Positive(c.t, c.countPurges())
}

func (c *splitHistoryTest) requireRecoveredHistory() {
	c.postTransfers(2)
	c.loseDisks()
	c.requireRecovery(false)
	for index, commit := range c.commits {
		require.EqualValues(c.t, index+1, callGateway[*kaldenv1.Account](c.t, c.run, &kaldenv1.GetAccountRequest{Id: "payee", Timestamp: commit}).Balance)
	}
}

func TestRecoveryContinuesHistoryAcrossColdRanges(t *testing.T) {
	for _, lostCount := range []int{2, 3} {
		t.Run(fmt.Sprint("lost_count=", lostCount), func(t *testing.T) {
			c := startSplitHistoryTest(t)
			c.missPass(lostCount, c.commits[3], c.commits[1])
			c.requireRecoveredHistory()
		})
	}
}

func TestRecoveryContinuesColdHistoryFromHotRange(t *testing.T) {
	c := startSplitHistoryTest(t)
	splitTimestamp := c.commits[0] + uint64(55*time.Second)
	c.missPass(1, splitTimestamp)
	c.postTransfers(2)
	require.Less(t, c.commits[len(c.commits)-1], splitTimestamp)
	c.World.RunFor(time.Duration(splitTimestamp - c.commits[len(c.commits)-1]))
	c.requireRecoveredHistory()
}
