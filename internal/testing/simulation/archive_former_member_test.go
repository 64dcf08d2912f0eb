package simulation

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/archiverepair"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// startDamagedArchiveTest loses the archived row of the key "lost". Only the survivor and the victims have its cold range, and they have no other range of the ledger.
func startDamagedArchiveTest(t *testing.T) (c *rangeLossTest, coldKey []byte) {
	c, coldKey = startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 2), keyspace.AppendArchiveKey(nil, keyspace.TableRequest.GetStartKey())
	c.postTransfer("lost", 1)
	// A replay starts at a bundle of the log.
	for index := range evidence.BundleSize {
		callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: fmt.Sprint("other-", index), Currency: "EUR"})
	}
	c.World.RunFor(3 * time.Second)
	require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		if err := g.PurgeRequestsWithoutRows(admin); err != nil {
			return err
		}
		_, err := admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: coldKey})
		return err
	}))
	c.World.RunFor(3 * time.Second)
	c.separateRanges(coldKey)
	return c, coldKey
}

// repairWithoutSurvivor replaces the survivor's cold replica by one on added, and lets the first gateway repair the archive.
func (c *rangeLossTest) repairWithoutSurvivor(coldKey []byte, added *Node) {
	c.moveTo(coldKey, append([]*Node{added}, c.victims...))
	c.repairArchive()
}

// repairArchive returns once the first gateway has completed the repair.
func (c *rangeLossTest) repairArchive() {
	g, savedState := c.Gateways[0], txn.ArchiveUnknown
	g.Recovery.CheckArchiveRepair = archiverepair.Start(archiverepair.Options{
		Loop: g.Process, Logger: slog.New(slog.DiscardHandler), Router: g.Router, Transactions: g.Transactions, RandomReads: g.RandomReads,
		ReadUncommittedFrom: func(*eventloop.Task, time.Duration) (uint64, error) { return 1, nil },
		LoadState:           func() txn.ArchiveState { return savedState },
		SaveState:           func(state txn.ArchiveState) { savedState = state },
		ListProcesses: func(placement.Client) (placement.ProcessList, error) {
			exposed := placement.Process{Version: placement.Format4Version, Attributes: map[string]string{placement.ClipsMasksAttribute: placement.AttributeIsSet}}
			return placement.ProcessList{Processes: []placement.ProcessStatus{{Process: exposed}}}, nil
		},
	})
	require.True(c.t, c.World.RunUntil(time.Minute, func() bool { return savedState == txn.ArchiveComplete }))
}

func (c *rangeLossTest) addEmptyNode() *Node {
	added := c.addNode()
	added.Rack = c.survivor.Rack
	c.startNode(added)
	c.World.RunFor(5 * time.Second)
	return added
}

func TestColdReplicaThatHasMissedTheRepairHidesNoRow(t *testing.T) {
	c, coldKey := startDamagedArchiveTest(t)
	var staleRoute protocol.Route
	c.visitReplicas(func(n *Node, status protocol.RangeStatus) {
		if n == c.survivor && status.Descriptor.ContainsKey(coldKey) {
			staleRoute = status.Route
		}
	})
	added, route, retrying := c.addEmptyNode(), c.World.Route, c.Gateways[1]
	retrying.Router.AddRoutes([]protocol.Route{staleRoute})
	// The survivor learns of no removal, and is the only member of its route that the second gateway reaches.
	c.World.Route = func(from, to string, frame []byte) []time.Duration {
		peers := []string{from, to}
		isVictim := slices.ContainsFunc(c.victims, func(victim *Node) bool { return slices.Contains(peers, victim.Address) })
		if isRetrying := slices.Contains(peers, retrying.Process.GetName()); isRetrying && isVictim || !isRetrying && slices.Contains(peers, c.survivor.Address) {
			return nil
		}
		return route(from, to, frame)
	}
	c.Gateways = c.Gateways[:1]
	c.World.RunFor(5 * time.Second)
	c.repairWithoutSurvivor(coldKey, added)
	isDone := false
	retrying.Process.Post(func() {
		retrying.StartCall(callers[0], newFinalTransfer("lost", "payer", "payee", 1), 5*time.Second, func(proto.Message, error) { isDone = true })
	})
	require.True(t, c.World.RunUntil(stageTimeout, func() bool { return isDone }))
	require.EqualValues(t, 1, c.readPayee().Balance)
}

func TestRecoveryFromASurvivorThatHasMissedTheRepairRestoresItsRows(t *testing.T) {
	c, coldKey := startDamagedArchiveTest(t)
	added := c.addEmptyNode()
	c.killNode(c.survivor, true)
	c.World.RunFor(5 * time.Second)
	c.repairWithoutSurvivor(coldKey, added)
	c.victims, c.lostKeys = append(c.victims, added), nil
	c.loseDisks()
	report := c.requireRecovery(false)
	require.True(t, slices.ContainsFunc(report.Ranges, func(recovered *kaldenv1.RecoveredRange) bool {
		return recovered.Table == "archive" && recovered.Survivor == c.survivor.Name
	}), "report=%v", report)
	require.True(t, c.postTransfer("lost", 1).Replayed)
	require.EqualValues(t, 1, c.readPayee().Balance)
}
