package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/outcomecopy"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
)

// observeLocalNode makes g copy its outcomes as if it ran beside local. Placement does not learn of that, so it moves no leader.
func (g *Gateway) observeLocalNode(local *Node) {
	g.Process.Post(func() {
		g.ObserveColocations(g.name, []placement.Colocation{{Gateway: g.name, Node: placement.Node{Address: local.Address, Store: local.Store}}})
	})
}

// startColocatedLossTest has the first gateway beside a victim, and a survivor of the ranges with keys that has missed all later calls.
func startColocatedLossTest(t *testing.T, keys ...[]byte) *rangeLossTest {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 2)
	c.separateRanges(keys...)
	c.postTransfer("kept", 1)
	c.World.RunFor(2 * time.Second) // The moves reach the directory.
	c.Gateways[0].observeLocalNode(c.victims[0])
	c.World.RunFor(time.Second)
	c.killNode(c.survivor, true)
	return c
}

// loseDisksAndGateway lets the first gateway fail soon after its last answer, and restarts it.
func (c *rangeLossTest) loseDisksAndGateway() {
	c.World.RunFor(2 * outcomecopy.SendInterval)
	c.Gateways[0].Process.Kill(false)
	c.loseDisks()
	c.startGateway(c.Gateways[0])
}

func TestCopySuppliesTheRecordsOfAGatewayThatFailsWithTheTail(t *testing.T) {
	c := startColocatedLossTest(t, keyspace.TableEvidence.GetStartKey())
	c.postTransfer("lost", 5)
	c.loseDisksAndGateway()
	c.requireRecoveryWithoutFlag(6)
}

func TestCopySuppliesOutcomesThatLeftNoOtherTrace(t *testing.T) {
	c := startColocatedLossTest(t, keyspace.TableRequest.GetStartKey(), keyspace.TableEvidence.GetStartKey(), keyspace.TableAccount.GetStartKey())
	paid := c.postTransfer("lost", 7)
	refused := callGateway[*kaldenv1.TransferResult](t, c.run, newFinalTransfer("refused", "payer", "absent", 1))
	require.Equal(t, kaldenv1.Outcome_REFUSED, refused.Outcome)
	c.loseDisksAndGateway()
	c.requireRecovery(true) // The copy does not show that it is complete.
	require.EqualValues(t, 8, c.readPayee().Balance)
	require.Equal(t, paid.TransferId, callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.GetRequestRequest{RequestKey: "lost"}).TransferId)
	require.Equal(t, refused.Reason, callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.GetRequestRequest{RequestKey: "refused"}).Reason)
}

func TestRecordIsMissingOnceTheHolderOfItsCopyHasRestarted(t *testing.T) {
	c := startColocatedLossTest(t, keyspace.TableEvidence.GetStartKey())
	paid := c.postTransfer("lost", 7)
	c.World.RunFor(time.Second)
	c.loseDisksAndGateway()
	for _, n := range c.Nodes {
		if n != c.survivor && !slices.Contains(c.victims, n) {
			c.killNode(n, true)
			c.startNode(n)
			c.World.RunFor(2 * time.Second)
		}
	}
	report, err := c.runCommand()
	require.ErrorContains(t, err, "lack their signed record")
	require.Equal(t, paid.TransferId, report.MissingRecords[0].TransferId)
}

// chunkFilter drops the first answer of a node with copied outcomes.
type chunkFilter struct {
	transport.Handler
	hasDropped *bool
}

func (f chunkFilter) HandleFrame(peer string, frame []byte) {
	if !*f.hasDropped && frame[0] == protocol.FrameRecovery && bytes.Contains(frame, []byte(`"copied_outcomes"`)) {
		*f.hasDropped = true
		return
	}
	f.Handler.HandleFrame(peer, frame)
}

func TestCopyIsReadAgainAfterALostAnswer(t *testing.T) {
	c := startColocatedLossTest(t, keyspace.TableEvidence.GetStartKey())
	c.postTransfer("lost", 7)
	c.loseDisksAndGateway()
	hasDropped := make([]bool, len(c.Gateways))
	for index, g := range c.Gateways {
		g.Process.Handler = chunkFilter{g.Process.Handler, &hasDropped[index]}
	}
	c.requireRecoveryWithoutFlag(8)
	require.NotContains(t, hasDropped, false)
}
