package node

import (
	"context"
	"fmt"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/probe"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// collectStatistics runs outside loop, and waits for it.
func (n *Node) collectStatistics(ctx context.Context, loop eventloop.Loop, processID uint64) (probe.Statistics, error) {
	collected := make(chan probe.Statistics, 1)
	loop.Post(func() {
		statistics := probe.Statistics{ProcessID: processID, PageFileReadCount: n.accounts.GetStatistics().PageFileReadCount}
		n.Store.VisitLeaders(keyspace.TableAccount.GetStartKey(), keyspace.TableAccount.GetEndKey(), func(_ *protocol.Descriptor, machine multiraft.StateMachine) {
			periods, _ := machine.(*mvcc.Machine).GetPeriods()
			statistics.PeriodCounts = append(statistics.PeriodCounts, periods.PurgedCount)
		}, func() { collected <- statistics })
	})
	select {
	case statistics := <-collected:
		return statistics, nil
	case <-ctx.Done():
		return probe.Statistics{}, fmt.Errorf("wait for the event loop: %w", ctx.Err())
	}
}
