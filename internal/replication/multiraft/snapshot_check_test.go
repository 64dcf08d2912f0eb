package multiraft_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/replication/storage"
)

func (keySet) SelectPermanentRows([]byte) func(storage.Column, []byte) bool {
	return func(storage.Column, []byte) bool { return true }
}

func TestUnconfirmedSnapshotIsInstalledOnlyWithTheRowsOfItsReceiver(t *testing.T) {
	for _, hasLostRow := range []bool{false, true} {
		c := startLostRowCluster(t)
		c.writeKeysWithPrefix("later", 1) // This entry makes the commit index of the row durable, so a restarted follower applies it.
		if c.outdateReplica(c.nodes[2]); hasLostRow {
			c.dropRow(c.nodes[0])
		}
		c.crashNodes(c.nodes[1])
		c.restartNodes(c.nodes[2])
		c.world.RunFor(10 * time.Second)
		c.requireRow(c.nodes[2])
		if hasLostRow {
			require.Equal(t, 1, strings.Count(c.logs.String(), "refused a snapshot"))
			c.restartNodes(c.nodes[1])
			c.world.RunFor(time.Minute)
			c.requireRow(c.nodes[1], c.nodes[2])
		}
		c.writeKeys(1)
	}
}
