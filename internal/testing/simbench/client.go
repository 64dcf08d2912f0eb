package simbench

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/testing/simulation"
)

const (
	caller       = "payments"
	callTimeout  = 5 * time.Second
	bytesPerCall = 64
	// streamDelay is the time for which a stream collects messages into one write.
	streamDelay = 100 * time.Microsecond
)

// stream is one direction between a gateway and the machine of its clients.
type stream struct {
	network  *network
	from, to string
	unsent   []func()
}

func (s *stream) sendMessage(deliver func()) {
	if s.unsent = append(s.unsent, deliver); len(s.unsent) == 1 {
		s.network.world.After(streamDelay, func() {
			s.network.transmitBytes(s.from, s.to, len(s.unsent)*bytesPerCall, s.unsent...)
			s.unsent = nil
		})
	}
}

type gatewayStreams struct {
	gateway             *simulation.Gateway
	requests, responses stream
	// nodeAddress is that of the node on the gateway's machine, or empty.
	nodeAddress string
	// isAbandoned is set once the client has noticed the gateway's failure. retries holds, by call number, how to repeat each unanswered call.
	isAbandoned bool
	retries     btree.Map[int, func()]
}

// client implements workload.AsyncClient. It sends each call to the gateway beside its leader, or else to a random one, a ready one if possible.
type client struct {
	network      *network
	gateways     []*gatewayStreams
	pendingCount int
	callCount    int
	// fixedGateway, if set, takes all calls.
	fixedGateway *gatewayStreams
}

func (c *client) addGateway(gateway *simulation.Gateway, nodeAddress string) {
	name := gateway.Process.GetName()
	if nodeAddress != "" {
		c.network.machines[getHost(name)] = c.network.getMachine(nodeAddress)
	}
	c.gateways = append(c.gateways, &gatewayStreams{
		gateway: gateway, nodeAddress: nodeAddress,
		requests: stream{network: c.network, from: name + "/client", to: name}, responses: stream{network: c.network, from: name, to: name + "/client"},
	})
}

// getRoutingKey returns the key whose leader's gateway should take request, or nil.
func getRoutingKey(request proto.Message) []byte {
	switch typed := request.(type) {
	case interface{ GetRequestKey() string }:
		return keyspace.AppendRequestKey(nil, evidence.ComputeRequestDigest(caller, typed.GetRequestKey()))
	case *kaldenv1.ListEntriesRequest:
		return keyspace.AppendAccountKey(nil, typed.GetId())
	case *kaldenv1.ReadBalancesRequest:
		return keyspace.AppendAccountKey(nil, typed.GetAccountIds()[0])
	}
	return nil
}

// findColocatedGateway returns the ready gateway that, by its own routes, is beside the leader of request, or nil.
func (c *client) findColocatedGateway(request proto.Message) *gatewayStreams {
	for _, streams := range c.gateways {
		if streams.nodeAddress == "" || streams.isUnready() {
			continue
		}
		if route, isCached := streams.gateway.Router.GetRoute(getRoutingKey(request)); isCached {
			if leader, _ := route.Descriptor.FindReplica(route.Leader); leader.Address == streams.nodeAddress {
				return streams
			}
		}
	}
	return nil
}

func (g *gatewayStreams) isUnready() bool { return g.isAbandoned || g.gateway.CheckReadiness() != nil }

func (c *client) selectGateway(request proto.Message) *gatewayStreams {
	if target := cmp.Or(c.fixedGateway, c.findColocatedGateway(request)); target != nil {
		return target
	}
	random := c.network.world.GetRandom()
	target := c.gateways[random.IntN(len(c.gateways))]
	if target.isUnready() {
		if ready := slices.DeleteFunc(slices.Clone(c.gateways), (*gatewayStreams).isUnready); len(ready) > 0 {
			return ready[random.IntN(len(ready))]
		}
	}
	return target
}

func sendCall[Response proto.Message](c *client, request proto.Message, done func(Response, error)) {
	target, callNumber := c.selectGateway(request), c.callCount
	c.pendingCount, c.callCount = c.pendingCount+1, c.callCount+1
	target.retries.Set(callNumber, func() { sendCall(c, request, done) })
	target.requests.sendMessage(func() {
		target.gateway.StartCall(caller, request, callTimeout, func(message proto.Message, err error) {
			target.responses.sendMessage(func() {
				if _, isPending := target.retries.Delete(callNumber); !isPending {
					return
				}
				c.pendingCount--
				response, _ := message.(Response)
				done(response, err)
			})
		})
	})
}

// abandonGateway repeats the unanswered calls of a failed gateway at the others, as a real client does.
func (c *client) abandonGateway(failed *gatewayStreams) {
	failed.isAbandoned = true
	for _, retry := range failed.retries.Values() {
		c.pendingCount--
		retry()
	}
	failed.retries.Clear()
}

func (c *client) PostOperationAsync(request kaldenv1.Operation, done func(*kaldenv1.TransferResult)) error {
	sendCall(c, request, func(result *kaldenv1.TransferResult, _ error) { done(result) })
	return nil
}

func (c *client) ReadBalancesAsync(request *kaldenv1.ReadBalancesRequest, done func(*kaldenv1.ReadBalancesResponse, error)) error {
	sendCall(c, request, done)
	return nil
}

func (c *client) GetRequestAsync(request *kaldenv1.GetRequestRequest, done func(*kaldenv1.TransferResult, error)) error {
	sendCall(c, request, done)
	return nil
}

func (c *client) ListEntriesAsync(request *kaldenv1.ListEntriesRequest, done func(*kaldenv1.ListEntriesResponse, error)) error {
	sendCall(c, request, done)
	return nil
}
