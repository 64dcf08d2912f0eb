package multiraft_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

func TestOverloadedStoreRefusesWritesButAnswersAdminRequests(t *testing.T) {
	c := startCluster(t, 1, 3)
	key := c.writeKeys(1)[0]
	for _, node := range c.nodes {
		node.store.FillRequestQueue()
	}
	require.Error(t, c.executeOperation(protocol.KindWrite, c.newKey()))
	require.True(t, c.runAdmin(protocol.AdminRequest{Action: protocol.ActionDescribe, Key: key}).Status.IsLeader)
}
