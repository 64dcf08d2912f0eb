package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/replication/multiraft"
)

// refiningKeySet passes each result through a job that changes nothing.
type refiningKeySet struct{ keySet }

func (refiningKeySet) NewEarlyRefinement([]byte) multiraft.Refinement   { return nil }
func (k refiningKeySet) NewRefinement(_, _ []byte) multiraft.Refinement { return k }
func (refiningKeySet) MayBlock() bool                                   { return true }
func (refiningKeySet) Prepare()                                         {}
func (refiningKeySet) Refine(results []byte) []byte                     { return results }

func TestHungRefinementOnlyDelaysItsAnswer(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{
		nodeCount: 3, rangeCount: 1, bufferBytes: 16 << 10,
		openMachine: func(_ *testNode, host multiraft.Host) multiraft.StateMachine { return refiningKeySet{keySet{host}} },
	})
	c.writeKeys(1)
	c.nodes[0].delayJobs("startRefinementJob", time.Hour)
	startTime := c.world.Now()
	c.writeKeys(1)
	require.InDelta(t, 250*time.Millisecond, c.world.Now()-startTime, float64(50*time.Millisecond))
}
