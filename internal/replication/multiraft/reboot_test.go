package multiraft_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/replication/provenance/provenancetest"
)

// The image has the anchor and the file identities of its time.
func TestMachineImageFormsNoMajorityWithLaggingVoter(t *testing.T) {
	for _, isRebooted := range []bool{true, false} {
		for firstRunDuration := time.Duration(0); firstRunDuration < 3*time.Millisecond; firstRunDuration += 200 * time.Microsecond {
			c := startCluster(t, 1, 3)
			absent, restored, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
			c.writeKeys(1)
			c.waitUntilRecovered()
			c.crashNodes(lagging)
			c.world.RunFor(time.Second)
			image := restored.fs.CrashClone(vfs.CrashCloneCfg{})
			key := c.writeKeys(1)[0]
			c.crashNodes(c.nodes...)
			if require.NoError(t, image.Remove(provenancetest.VolatileFile)); !isRebooted {
				require.NoError(t, vfs.CopyAcrossFS(restored.fs, provenancetest.VolatileFile, image, provenancetest.VolatileFile))
			}
			require.NoError(t, provenance.SyncAncestors(image, provenancetest.VolatileFile))

			// A crash at any step of its first start must not make the image trusted.
			c.restoreUnobservedCopy(restored, image, lagging)
			c.world.RunFor(firstRunDuration)
			c.crashNodes(restored)
			c.restartNodes(restored)
			c.requireWaitUntilReturn(key, restored, absent)
		}
	}
}

func TestRebootedClusterRecoversAndIsTrustedAgain(t *testing.T) {
	c := startCluster(t, 1, 3)
	keys := c.writeKeys(5)
	c.waitUntilRecovered()
	c.crashNodes(c.nodes...)
	for _, node := range c.nodes {
		require.NoError(t, node.fs.Remove(provenancetest.VolatileFile))
	}
	c.restartNodes(c.nodes...)
	c.requireKeys(keys)
	c.waitUntilRecovered()

	c.crashNodes(c.nodes...)
	c.restartNodes(c.nodes[1:]...)
	c.requireKeys(keys)
}

func TestIdleStoreRecreatesDeletedVolatileAnchor(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 1, bufferBytes: 16 << 10, configureStore: func(options *multiraft.Options) {
		options.Provenance.CreateVolatileFile = func() error { return nil }
	}})
	keys := c.writeKeys(1)
	c.waitUntilRecovered()
	c.world.RunFor(2 * time.Second)
	require.NoError(t, c.nodes[1].fs.Remove(provenancetest.VolatileFile))
	require.NoError(t, provenance.SyncAncestors(c.nodes[1].fs, provenancetest.VolatileFile))
	c.world.RunFor(2 * time.Second)
	c.crashNodes(c.nodes[:2]...)
	c.restartNodes(c.nodes[1])
	c.requireKeys(keys)
}
