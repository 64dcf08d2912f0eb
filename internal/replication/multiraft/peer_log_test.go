package multiraft_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMovedReplicaLogsNoPeerFailure(t *testing.T) {
	var log strings.Builder
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 4, rangeCount: 1, bufferBytes: 16 << 10, logOutput: &log})
	c.replaceThirdNode(c.writeKeys(5)[0])
	c.writeKeys(5)
	c.world.RunFor(20 * time.Second)
	require.NotContains(t, log.String(), "is_up=false")
	c.crashNode(c.nodes[3], true)
	c.world.RunFor(time.Second)
	require.Contains(t, log.String(), "peer=node-3 is_up=false")
}
