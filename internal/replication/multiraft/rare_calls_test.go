package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

func TestRareShortCallsFindTheSuccessorOfAPausedLeader(t *testing.T) {
	for _, kind := range []protocol.Kind{protocol.KindWrite, protocol.KindRead} {
		c := startCluster(t, 3, 3)
		key := c.writeKeys(5)[0]
		c.world.RunFor(10 * time.Second)
		require.True(t, c.nodes[0].getStatus().IsLeader)
		c.nodes[0].process.SetPaused(true)
		c.world.RunFor(10 * time.Second)
		var results []error
		for range 2 {
			c.sendOperation(kind, key, 50*time.Millisecond, func(_ []byte, err error) { results = append(results, err) })
			c.world.RunFor(3 * time.Second)
		}
		require.NoError(t, results[1], "kind=%d", kind)
	}
}
