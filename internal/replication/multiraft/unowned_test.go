package multiraft_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/provenance/provenancetest"
)

func TestProbeKnowsUnflushedMembershipChanges(t *testing.T) {
	c := startCluster(t, 1, 5)
	node := c.nodes[2]
	expected := c.runAdmin(newReplicaChange(c.nodes[2:]...)).Status.Descriptor
	c.world.RunFor(time.Second)
	c.crashNodes(c.nodes...)
	require.NoError(t, node.fs.Remove("/data/owner.json"))
	require.NoError(t, node.fs.Remove(provenancetest.AnchorFile))

	probe, err := multiraft.Open(multiraft.Options{
		Loop: c.client, FS: node.fs, Directory: "/data", Logger: slog.New(slog.DiscardHandler), IsDeterministic: true,
		Provenance: provenancetest.NewOptions(node.address, node.fs), CounterObserverKey: c.newKey(), BufferBytes: c.bufferBytes,
	})
	require.NoError(t, err)
	require.Equal(t, expected.Replicas, probe.GetProbeDescriptor().Replicas)
	require.NoError(t, probe.Close())
}
