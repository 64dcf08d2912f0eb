package placement

import (
	"errors"
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// ErrRefused reports a request that placement rejected.
var ErrRefused = errors.New("placement refused the request")

const lookupRouteCount = 32

func sendRequest(sender protocol.Sender, kind protocol.Kind, deadline time.Duration, operation request, done func(response, error)) {
	operation.Version = formatVersion
	protocol.SendJSON(sender, kind, deadline, keyspace.TablePlacement.GetStartKey(), operation, func(result response, err error) {
		if err == nil && result.Error != "" {
			err = fmt.Errorf("%w: %s", ErrRefused, result.Error)
		}
		done(result, err)
	})
}

// LookupRoutes returns the route of the range that contains key, followed by its neighbours. It
// returns no routes if that range has not been reported yet.
func LookupRoutes(sender protocol.Sender, deadline time.Duration, key []byte, done func([]protocol.Route, error)) {
	listRoutes(sender, deadline, key, lookupRouteCount, func(routes []protocol.Route, err error) {
		if len(routes) > 0 && !routes[0].Descriptor.ContainsKey(key) {
			routes = nil
		}
		done(routes, err)
	})
}

func listRoutes(sender protocol.Sender, deadline time.Duration, key []byte, limit int, done func([]protocol.Route, error)) {
	sendRequest(sender, protocol.KindRead, deadline, request{Action: actionListRoutes, Key: key, Limit: limit}, func(result response, err error) {
		reader := codec.NewReader(result.Routes)
		var routes []protocol.Route
		for reader.Len() > 0 {
			routes = append(routes, protocol.ReadRoute(&reader))
		}
		if err = errors.Join(err, reader.Err()); err != nil {
			routes = nil
		}
		done(routes, err)
	})
}

// Client makes blocking calls to placement and to ranges from within one task.
type Client struct {
	Loop   eventloop.Loop
	Task   *eventloop.Task
	Sender protocol.Sender
	Timing protocol.Timing
	// Deadline applies to every call. It is on the scale of Loop.Now.
	Deadline time.Duration
}

// WithTimeout returns a Client whose deadline is at most timeout, scaled by Timing, from now.
func (c Client) WithTimeout(timeout time.Duration) Client {
	c.Deadline = min(c.Deadline, c.Loop.Now()+c.Timing.Apply(timeout))
	return c
}

// WaitToPoll suspends the task between two calls that wait for a change. It fails once the deadline
// has passed.
func (c Client) WaitToPoll() error {
	c.Task.Sleep(c.Timing.Apply(pollInterval))
	if c.Loop.Now() >= c.Deadline {
		return protocol.ErrDeadlineExceeded
	}
	return nil
}

func (c Client) executeRequest(kind protocol.Kind, operation request) (response, error) {
	for {
		result, err := eventloop.Await(c.Task, func(done func(response, error)) { sendRequest(c.Sender, kind, c.Deadline, operation, done) })
		if err == nil && !result.IsRetryRequired {
			return result, nil
		}
		if err == nil {
			err = c.WaitToPoll()
		}
		if err != nil {
			return response{}, fmt.Errorf("placement action %s: %w", operation.Action, err)
		}
	}
}

// ListRoutes returns up to limit routes of ranges that end after key, in key order.
func (c Client) ListRoutes(key []byte, limit int) ([]protocol.Route, error) {
	return eventloop.Await(c.Task, func(done func([]protocol.Route, error)) { listRoutes(c.Sender, c.Deadline, key, limit, done) })
}

// FindRange returns the directory's descriptor of rangeID, or nil if there is none.
func (c Client) FindRange(rangeID protocol.RangeID) (*protocol.Descriptor, error) {
	result, err := c.executeRequest(protocol.KindRead, request{Action: actionFindRange, RangeID: rangeID})
	return result.Descriptor, err
}

// RecordRanges enters descriptors into the directory without waiting for the reports of their nodes.
func (c Client) RecordRanges(descriptors ...*protocol.Descriptor) error {
	operation := request{Action: actionRecordRanges}
	for _, descriptor := range descriptors {
		operation.Descriptors = descriptor.AppendTo(operation.Descriptors)
	}
	_, err := c.executeRequest(protocol.KindWrite, operation)
	return err
}

// GetSummary returns the health of the cluster.
func (c Client) GetSummary() (*Summary, error) {
	result, err := c.executeRequest(protocol.KindRead, request{Action: actionGetSummary})
	return result.Summary, err
}

// GetDetails returns the ranges and the lock that need an operator's attention.
func (c Client) GetDetails() (*Details, error) {
	result, err := c.executeRequest(protocol.KindRead, request{Action: actionGetDetails})
	return result.Details, err
}

// ListNodes returns the registered nodes, in name order.
func (c Client) ListNodes() ([]NodeStatus, error) {
	result, err := c.executeRequest(protocol.KindRead, request{Action: actionListNodes})
	return result.Nodes, err
}

// HoldLeaders suspends leader balancing on stores for ten minutes, so that the scheduler neither
// reverts nor compensates for an operator's leader transfer between them.
func (c Client) HoldLeaders(stores ...protocol.StoreID) error {
	_, err := c.executeRequest(protocol.KindWrite, request{Action: actionHoldLeaders, Stores: stores})
	return err
}

// SendAdmin sends one request to a range.
func (c Client) SendAdmin(adminRequest protocol.AdminRequest) (protocol.AdminResponse, error) {
	result, err := eventloop.Await(c.Task, func(done func(protocol.AdminResponse, error)) {
		protocol.SendAdmin(c.Sender, c.Deadline, adminRequest, done)
	})
	if err != nil {
		return result, fmt.Errorf("range action %s with key %x: %w", adminRequest.Action, adminRequest.Key, err)
	}
	return result, nil
}

// DescribeRange returns the leader's status of the range that contains key.
func (c Client) DescribeRange(key []byte) (protocol.RangeStatus, error) {
	result, err := c.SendAdmin(protocol.AdminRequest{Action: protocol.ActionDescribe, Key: key})
	return result.Status, err
}

// CompleteAdmin repeats adminRequest until it has taken effect, and returns the final status.
func (c Client) CompleteAdmin(adminRequest protocol.AdminRequest) (protocol.RangeStatus, error) {
	for {
		result, err := c.SendAdmin(adminRequest)
		if err != nil || result.IsDone {
			return result.Status, err
		}
		if err = c.WaitToPoll(); err != nil {
			return result.Status, fmt.Errorf("range action %s has not taken effect on range %d: %w", adminRequest.Action, result.Status.Descriptor.ID, err)
		}
	}
}
