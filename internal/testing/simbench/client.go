package simbench

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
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
}

// client implements workload.AsyncClient. It sends each call to a random gateway, a ready one if possible.
type client struct {
	network      *network
	gateways     []*gatewayStreams
	pendingCount int
	// fixedGateway, if set, takes all calls.
	fixedGateway *gatewayStreams
}

func (c *client) addGateway(gateway *simulation.Gateway) {
	name := gateway.Process.GetName()
	c.gateways = append(c.gateways, &gatewayStreams{
		gateway:  gateway,
		requests: stream{network: c.network, from: name + "/client", to: name}, responses: stream{network: c.network, from: name, to: name + "/client"},
	})
}

func (c *client) selectGateway() *gatewayStreams {
	if c.fixedGateway != nil {
		return c.fixedGateway
	}
	random := c.network.world.GetRandom()
	target := c.gateways[random.IntN(len(c.gateways))]
	isUnready := func(streams *gatewayStreams) bool { return streams.gateway.CheckReadiness() != nil }
	if isUnready(target) {
		if ready := slices.DeleteFunc(slices.Clone(c.gateways), isUnready); len(ready) > 0 {
			return ready[random.IntN(len(ready))]
		}
	}
	return target
}

func sendCall[Response proto.Message](c *client, request proto.Message, done func(Response, error)) {
	target := c.selectGateway()
	c.pendingCount++
	target.requests.sendMessage(func() {
		target.gateway.StartCall(caller, request, callTimeout, func(message proto.Message, err error) {
			target.responses.sendMessage(func() {
				c.pendingCount--
				response, _ := message.(Response)
				done(response, err)
			})
		})
	})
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
