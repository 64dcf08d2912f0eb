package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/testing/simworld"
)

var immediateArchiving = archive.Settings{PeriodBytes: 1, PurgeDelay: 20 * time.Millisecond, PageRowCount: 8, CheckInterval: 20 * time.Millisecond}

func (r *run) countPurges() (count uint64) {
	for _, n := range r.Nodes {
		if n.opened != nil {
			count += n.opened.Archiver.GetStatistics().PurgeCount
		}
	}
	return count
}

func (r *run) getSummary(t *testing.T) (summary *placement.Summary) {
	require.NoError(t, r.waitForCallback("get summary", func(done func(error)) {
		r.runOperator(stageTimeout, func(_ *Gateway, admin placement.Client) {
			var err error
			summary, err = admin.GetSummary()
			done(err)
		})
	}))
	return summary
}

// Every call succeeds, also on archived rows, while the only cold range has one replica left.
func TestColdRangeWithoutMajorityOnlyDelaysPurges(t *testing.T) {
	const outageDuration = 4 * time.Second
	r, err := newRun(simworld.New(1), Scenario{
		Cluster: ClusterOptions{
			NodeCount: 3, MemoryBytes: 4 << 20, Bootstrap: placement.BootstrapOptions{RangesPerTable: 2},
			Archive: archive.Settings{PeriodBytes: 1 << 10, PurgeDelay: 200 * time.Millisecond, CheckInterval: 100 * time.Millisecond},
		},
		GatewayCount: 1, AccountCount: 12, BurstSize: 2, OldKeyRate: 0.5, Latency: 300 * time.Microsecond, PreserveOrder: true,
	}, nil)
	require.NoError(t, err)
	require.NoError(t, r.prepareTraffic())
	r.runLoad(2*time.Second, 2*callInterval)
	victims, err := r.isolateRangeMajority(keyspace.GetArchiveStartKey())
	require.NoError(t, err)
	require.True(t, r.World.RunUntil(stageTimeout, func() bool { return r.getArchiveStatus().FrozenCount == 0 }))
	for _, victim := range victims {
		require.NoError(t, victim.killProcess(false))
	}
	r.traffic.RequireProgress()
	purgeCount := r.countPurges()
	require.NotZero(t, purgeCount)
	r.runLoad(outageDuration, 2*callInterval)
	require.Equal(t, purgeCount, r.countPurges())
	summary := r.getSummary(t)
	require.Equal(t, 1, summary.UnavailableRangeCount)
	require.Greater(t, summary.Archive.PurgedBoundAge, outageDuration)
	require.Greater(t, summary.Archive.FrozenAge, outageDuration/2)
	history, err := r.checkHistory()
	require.NoError(t, err)

	for _, victim := range victims {
		r.startNode(victim)
	}
	require.NoError(t, r.checkArchive(len(history.Log)))
	require.Greater(t, r.countPurges(), purgeCount)
	require.NoError(t, r.failure)
	require.NoError(t, r.Close())
}

func (r *run) countCopiedRows() (count uint64) {
	for _, n := range r.Nodes {
		if n.opened != nil {
			count += n.opened.Archiver.GetStatistics().CopiedRowCount
		}
	}
	return count
}

// isFirstPeriodPurged reports whether the leaders of all account and request ranges have purged period 0.
func (r *run) isFirstPeriodPurged() bool {
	pendingIDs := map[protocol.RangeID]bool{}
	r.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
		if table := keyspace.GetTable(status.Descriptor.StartKey); table == keyspace.TableAccount || table == keyspace.TableRequest {
			pendingIDs[status.Descriptor.ID] = true
		}
	})
	rangeCount := len(pendingIDs)
	for _, n := range r.Nodes {
		if n.opened != nil {
			n.opened.Store.VisitLeaders(keyspace.TableAccount.GetStartKey(), keyspace.TableJournal.GetStartKey(), func(span *protocol.Descriptor, machine multiraft.StateMachine) {
				if periods, isArchived := machine.(*mvcc.Machine).GetPeriods(); !isArchived || periods.PurgedCount > 0 || periods.Active+periods.ActiveBytes == 0 {
					delete(pendingIDs, span.ID)
				}
			}, func() {})
		}
	}
	return rangeCount > 0 && len(pendingIDs) == 0
}
