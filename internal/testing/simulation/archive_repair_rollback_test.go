package simulation

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/archiverepair"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
)

// startProvisionalRepair stores a head that waits for a node of b2df62df, and lets the first gateway follow it.
func (c *rangeLossTest) startProvisionalRepair(isIndexChecked, trustsKeyIndex bool) {
	head := fmt.Appendf(nil, `{"stage":"wait_for_upgrade","timestamp":%d,"is_provisional":true,"is_index_checked":%t}`, c.fetchTimestamp(), isIndexChecked)
	c.sendWrites(mvcc.AppendJournalAppend(nil, archiverepair.GetHeadKey(), 1, 0, head, nil))
	c.World.RunFor(time.Second)
	g := c.Gateways[0]
	archiverepair.Start(archiverepair.Options{
		Loop: g.Process, Logger: slog.New(slog.DiscardHandler), Router: g.Router, Transactions: g.Transactions, RandomReads: g.RandomReads, TrustsKeyIndex: trustsKeyIndex,
		ReadUncommittedFrom: func(*eventloop.Task, time.Duration) (uint64, error) { return 1, nil },
		LoadState:           func() txn.ArchiveState { return txn.ArchiveUnknown },
		SaveState:           func(txn.ArchiveState) {},
		ListProcesses: func(placement.Client) (placement.ProcessList, error) {
			return placement.ProcessList{Processes: []placement.ProcessStatus{{Process: placement.Process{Version: placement.Format4Version}}}}, nil
		},
	})
	c.World.RunFor(time.Second)
}

func TestResolverRollsBackWhileTheGatewaysPostDuringAnArchiveRepair(t *testing.T) {
	for name, test := range map[string]struct{ trustsKeyIndex, sharesPrefix bool }{
		"ConfirmedReplicas": {}, "TrustedIndex": {trustsKeyIndex: true}, "SharedPrefix": {sharesPrefix: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startArchiveWatchTest(t)
			c.startProvisionalRepair(!test.trustsKeyIndex, test.trustsKeyIndex)
			require.NoError(t, c.Gateways[0].Transactions.CheckArchiveState())
			otherKey, timestamp := keyspace.AppendRequestKey(nil, mvcc.Digest{0: 1, 15: 1}), c.fetchTimestamp()
			if test.sharesPrefix {
				c.sendWrites(mvcc.AppendCancelRequest(nil, otherKey, timestamp, 0))
			}
			c.purgeAfterDecision(func(c *rangeLossTest, staged *stagedAttempt) {
				c.sendWrites(mvcc.AppendCheckRequest(nil, staged.requestKey, staged.start))
			})
			if test.sharesPrefix {
				row := mvcc.Row{Key: otherKey, Value: (&mvcc.Request{State: mvcc.RequestCancelled, StartTimestamp: timestamp, Timestamp: timestamp}).EncodeRow()}
				startKey := keyspace.AppendArchiveKey(nil, otherKey)
				c.sendWrites(mvcc.AppendArchiveRows(nil, startKey, append(slices.Clip(startKey), 0), 0, []mvcc.Row{row}))
			}
			c.requireSealedTransfer(0)
		})
	}
}
