package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
)

// returnUnreplacedVoter starts c.absent delay after the range of key has resumed without an entry that c.absent has committed.
func (c *historyTest) returnUnreplacedVoter(key []byte, delay time.Duration) {
	c.loseEntries(key, func(takeImage func()) {
		takeImage()
		require.NoError(c.t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
			_, err := admin.SendAdmin(protocol.AdminRequest{Action: protocol.ActionChecksum, Key: key})
			return err
		}))
		c.World.RunFor(time.Second)
	})
	require.True(c.t, c.World.RunUntil(2*historyReplaceAfter, func() bool { return c.hasLeader(key) }))
	c.World.RunFor(delay)
	require.True(c.t, slices.Contains(c.listMembers(key), c.absent), "the replica is already replaced")
	c.startNodes(c.absent)
}

// Without a delay, the survivors have not yet committed their first entry. In TestReplacedReplicaOfAFinalRangeReportsNoConflict, c.absent returns after its replacement.
func TestUnreplacedHistoryReplicaReportsNoConflict(t *testing.T) {
	for name, test := range map[string]struct {
		key                 []byte
		delay, restartDelay time.Duration
	}{
		"final":         {key: finalRangeKey},
		"final/delayed": {key: finalRangeKey, delay: 3 * time.Millisecond},
		"final/restart": {key: finalRangeKey, restartDelay: 200 * time.Millisecond},
		"archive":       {key: keyspace.GetArchiveStartKey()},
	} {
		t.Run(name, func(t *testing.T) {
			c := startHistoryTest(t, 1)
			if c.returnUnreplacedVoter(test.key, test.delay); test.restartDelay > 0 {
				c.World.RunFor(test.restartDelay)
				c.stopNodes(c.absent)
				c.startNodes(c.absent)
			}
			c.World.RunFor(10 * time.Second)
			require.Empty(t, c.listWaits())
			c.requireRepair()
			c.requireService()
		})
	}
}
