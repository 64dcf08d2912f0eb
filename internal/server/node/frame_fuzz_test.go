package node_test

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/testing/simulation"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// settleDuration covers a report to placement and a round of its scheduler.
const settleDuration = 500 * time.Millisecond

func newCluster(t testing.TB) *simulation.Cluster {
	cluster, err := simulation.NewCluster(simworld.New(1), slog.New(slog.DiscardHandler), simulation.ClusterOptions{
		NodeCount: 3, MemoryBytes: 1 << 20, Bootstrap: placement.BootstrapOptions{RangesPerTable: 1},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	return cluster
}

// recordRequests returns the first request of each type that nodes and a gateway send to each range.
func recordRequests(t testing.TB) (requests []protocol.Request) {
	cluster := newCluster(t)
	world, route := cluster.World, cluster.World.Route
	world.Route = func(from, to string, frame []byte) []time.Duration {
		if reader := codec.NewReader(frame); reader.ReadUint8() == protocol.FrameRequest {
			for reader.ReadUint64(); reader.Len() > 0; {
				requests = appendDistinct(requests, protocol.ReadRequest(&reader))
			}
		}
		return route(from, to, frame)
	}
	gateway := cluster.AddGateway()
	require.NoError(t, cluster.WaitUntilReady(time.Minute))
	runCall(cluster, gateway, ledger.NewOpenAccountCall("bank", &kaldenv1.OpenAccountRequest{Id: "a", Currency: "EUR", AllowNegative: true}))
	runCall(cluster, gateway, ledger.NewTransferCall("bank", &kaldenv1.TransferRequest{
		RequestKey: "k", Postings: []*kaldenv1.Posting{{DebitAccountId: "a", CreditAccountId: "b", Amount: 1, Currency: "EUR"}},
	}))
	runCall(cluster, gateway, ledger.NewListEntriesCall(&kaldenv1.ListEntriesRequest{Id: "a"}))
	runCall(cluster, gateway, ledger.NewCancelRequestCall("bank", &kaldenv1.CancelRequestRequest{RequestKey: "k"}))
	return requests
}

func runCall[R any](cluster *simulation.Cluster, gateway *simulation.Gateway, call ledger.Call[R]) {
	gateway.Process.Post(func() { call.Start(gateway.Ledger, gateway.Process.Now()+time.Second, func() {}) })
	cluster.World.RunFor(settleDuration)
}

// appendDistinct compares the first operations by their code or, in JSON, by their action.
func appendDistinct(requests []protocol.Request, added protocol.Request) []protocol.Request {
	getType := func(request protocol.Request) []byte {
		operation := getFirstOperation(request)
		if _, action, isJSON := bytes.Cut(operation, []byte(`"action":`)); isJSON {
			return action[:8]
		}
		return operation[:min(1, len(operation))]
	}
	for _, other := range requests {
		if other.RangeID == added.RangeID && other.Kind == added.Kind && bytes.Equal(getType(other), getType(added)) {
			return requests
		}
	}
	return append(requests, added)
}

func getFirstOperation(request protocol.Request) []byte {
	reader := codec.NewReader(request.Operations)
	return reader.ReadBytes()
}

type ignoringHandler struct{}

func (ignoringHandler) HandleFrame(string, []byte) {}
func (ignoringHandler) HandleDisconnect(string)    {}

// requireSurvival sends frame from a gateway to every node. A node that fails panics.
func requireSurvival(t *testing.T, frame []byte) {
	cluster := newCluster(t)
	cluster.World.RunFor(settleDuration)
	sender := cluster.World.NewProcess(transport.GatewayPrefix + "fuzzer")
	sender.Handler = ignoringHandler{}
	for _, target := range cluster.Nodes {
		sender.Send(target.Address, frame)
	}
	cluster.World.RunFor(settleDuration)
	for _, target := range cluster.Nodes {
		require.True(t, target.Process.IsAlive(), target.Name)
	}
}

// FuzzGatewayFrame covers the framing. The transport delivers no empty frame.
func FuzzGatewayFrame(f *testing.F) {
	locate := protocol.Request{Kind: protocol.KindLocate, Operations: []byte{3}}
	read := protocol.Request{Kind: protocol.KindRead, RangeID: 2, Epoch: 1, Operations: []byte{2, 1, 1, 0}}
	f.Add(protocol.FrameRequest, read.AppendTo(locate.AppendTo(make([]byte, 8))))
	read.Claim = protocol.Claim{Leader: 1, Term: 1, Generation: 1}
	for _, read.Kind = range []protocol.Kind{protocol.KindProvisionalRead, protocol.KindConfirm} {
		f.Add(protocol.FrameRequest, read.AppendTo(make([]byte, 8)))
	}
	f.Add(protocol.FrameResponse, make([]byte, 20))
	f.Add(protocol.FrameHealth, append(make([]byte, 17), "\x01\x0bnode-1:7400\x00"...))
	f.Add(protocol.FramePeer, make([]byte, 60))
	f.Fuzz(func(t *testing.T, frameType byte, body []byte) {
		requireSurvival(t, append([]byte{frameType}, body...))
	})
}

// FuzzGatewayOperation reaches every state machine, and the admin commands, with a well-formed frame.
func FuzzGatewayOperation(f *testing.F) {
	for _, request := range recordRequests(f) {
		if request.Kind.HasClaim() {
			request.Kind = protocol.KindRead // The operation runs only under a true claim.
		}
		f.Add(uint8(request.RangeID), uint8(request.Kind), getFirstOperation(request))
	}
	for _, request := range []protocol.AdminRequest{
		{Action: protocol.ActionSplit, Key: []byte{3, 1}},
		{Action: protocol.ActionSplit},
		{Action: protocol.ActionFindSizeSplitKey},
		{Action: protocol.ActionChecksum},
		{Action: protocol.ActionTransferLeader, Targets: []protocol.Location{{Store: 2}}},
		{Action: protocol.ActionSetReplicas, Generation: 1, Targets: []protocol.Location{{}, {}}},
		{Action: protocol.ActionSetReplicas, Generation: 1, Targets: []protocol.Location{{Store: 9, Address: "gateway/fuzzer"}}},
	} {
		f.Add(uint8(3), uint8(protocol.KindAdmin), protocol.EncodeJSON(request))
	}
	f.Fuzz(func(t *testing.T, rangeID, kind uint8, operation []byte) {
		request := protocol.Request{RangeID: protocol.RangeID(rangeID % 8), Epoch: 1, Kind: protocol.Kind(kind % 5), Operations: codec.AppendBytes(nil, operation)}
		requireSurvival(t, request.AppendTo(protocol.BeginRequestFrame(nil, 1)))
	})
}
