package core

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/router"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// recoveryQueryTimeout is before scaling.
const recoveryQueryTimeout = 300 * time.Millisecond

// surveySendCount copies of a survey keep a lost frame from making a node count as down.
const surveySendCount = 5

// RecoveryClient reaches the nodes without any Raft group.
type RecoveryClient struct {
	// CheckArchiveRepair is the result of archiverepair.Start, or nil if the gateway runs no repair.
	CheckArchiveRepair func(*eventloop.Task, *txn.Client) error

	options Options
	router  *router.Router
	lastID  uint64
	// handlers holds the queries that await answers.
	handlers map[uint64]func(address string, answer protocol.RecoveryAnswer)
	// surveyedAddresses outlasts the routes, which an exclusion drops.
	surveyedAddresses map[string]bool
	// deliverResults makes the shards handle the results that the router has accepted.
	deliverResults func()
	// handleExclusion follows each increase of the excluded stores.
	handleExclusion func()
	exclusions
	rackMemory
}

func newRecoveryClient(options Options, routes *router.Router) *RecoveryClient {
	return &RecoveryClient{
		options: options, router: routes, lastID: uint64(routes.GetOwner()), handlers: make(map[uint64]func(string, protocol.RecoveryAnswer)),
		surveyedAddresses: make(map[string]bool),
	}
}

// ListHosts returns the addresses of the replicas of a system table, or the seeds if they are unknown.
func (c *RecoveryClient) ListHosts(table keyspace.Table) (addresses []string) {
	route, found := c.router.GetRoute(table.GetStartKey())
	if !found {
		return slices.Clone(c.options.Seeds)
	}
	for _, host := range route.Descriptor.Replicas {
		addresses = append(addresses, host.Address)
	}
	return addresses
}

// QueryNodes sends query to addresses, and merges the answers once a majority has answered or after
// a timeout. Every store reports to a majority of the oracle's hosts, so theirs include all waits.
func (c *RecoveryClient) QueryNodes(task *eventloop.Task, addresses []string, query protocol.RecoveryQuery) (merged protocol.RecoveryAnswer, hasMajority bool) {
	return c.QueryNodesWithin(task, addresses, query, math.MaxInt64)
}

// QueryNodesWithin is QueryNodes with a timeout of at most maxTimeout, which is not scaled.
func (c *RecoveryClient) QueryNodesWithin(
	task *eventloop.Task, addresses []string, query protocol.RecoveryQuery, maxTimeout time.Duration,
) (merged protocol.RecoveryAnswer, hasMajority bool) {
	merged.Names = make(map[string]string)
	majorityCount, timeout := quorum.GetMajority(len(addresses)), min(c.options.Timing.Apply(recoveryQueryTimeout), maxTimeout)
	hasAnswered := c.sendQuery(task, addresses, query, majorityCount, timeout, func(_ string, answer protocol.RecoveryAnswer) { mergeAnswer(&merged, answer) })
	return merged, len(hasAnswered) >= majorityCount
}

// PingNodes returns which of the distinct addresses answer before deadline, and the longest registry
// in their answers if needsRegistry is set.
func (c *RecoveryClient) PingNodes(task *eventloop.Task, addresses []string, needsRegistry bool, deadline time.Duration) (hasAnswered map[string]bool, registry []byte) {
	query := protocol.RecoveryQuery{NeedsRegistry: needsRegistry}
	hasAnswered = c.sendQuery(task, addresses, query, len(addresses), deadline-c.options.Loop.Now(), func(_ string, answer protocol.RecoveryAnswer) {
		if len(answer.Registry) > len(registry) {
			registry = answer.Registry
		}
	})
	return hasAnswered, registry
}

// ListKnownNodes returns the addresses of the seeds, of the members of all cached ranges, and those that have answered CollectAnswers, in order.
func (c *RecoveryClient) ListKnownNodes() []string {
	addresses := slices.AppendSeq(slices.Clone(c.options.Seeds), maps.Keys(c.surveyedAddresses))
	for _, descriptor := range c.router.ListCachedRanges() {
		for _, member := range descriptor.Replicas {
			addresses = append(addresses, member.Address)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(addresses)))
}

// CollectAnswers returns, by address, the answers to query that arrive within timeout from the distinct addresses.
func (c *RecoveryClient) CollectAnswers(task *eventloop.Task, addresses []string, query protocol.RecoveryQuery, timeout time.Duration) map[string]protocol.RecoveryAnswer {
	answers := make(map[string]protocol.RecoveryAnswer)
	c.sendQuery(task, addresses, query, len(addresses), timeout, func(address string, answer protocol.RecoveryAnswer) { answers[address] = answer })
	for address := range answers {
		c.surveyedAddresses[address] = true
	}
	return answers
}

// sendQuery passes the answers to handle until requiredCount of addresses have answered, or until timeout.
func (c *RecoveryClient) sendQuery(
	task *eventloop.Task, addresses []string, query protocol.RecoveryQuery, requiredCount int, timeout time.Duration, handle func(string, protocol.RecoveryAnswer),
) map[string]bool {
	c.lastID++
	query.ID = c.lastID
	hasAnswered := make(map[string]bool)
	task.Wait(func(done func()) {
		finish := func() {
			if c.handlers[query.ID] != nil {
				delete(c.handlers, query.ID)
				done()
			}
		}
		c.handlers[query.ID] = func(address string, answer protocol.RecoveryAnswer) {
			handle(address, answer)
			if hasAnswered[address] = true; len(hasAnswered) >= requiredCount {
				finish()
			}
		}
		sendToPending := func() {
			for _, address := range addresses {
				if c.handlers[query.ID] != nil && !hasAnswered[address] {
					c.options.Network.Send(address, append([]byte{protocol.FrameRecovery}, protocol.EncodeJSON(query)...))
				}
			}
		}
		sendToPending()
		for count := time.Duration(1); query.Survey != nil && count < surveySendCount; count++ {
			c.options.Loop.After(timeout*count/surveySendCount, sendToPending)
		}
		c.options.Loop.After(max(timeout, 0), finish)
	})
	return hasAnswered
}

func mergeAnswer(merged *protocol.RecoveryAnswer, answer protocol.RecoveryAnswer) {
	for _, report := range answer.Reports {
		if !slices.ContainsFunc(merged.Reports, func(other protocol.WaitReport) bool { return other.Store == report.Store }) {
			merged.Reports = append(merged.Reports, report)
		}
	}
	merged.SharedAnchorCount = max(merged.SharedAnchorCount, answer.SharedAnchorCount)
	maps.Copy(merged.Names, answer.Names)
}

func (c *RecoveryClient) handleFrame(address string, frame []byte) {
	var answer protocol.RecoveryAnswer
	if json.Unmarshal(frame[1:], &answer) == nil && c.handlers[answer.ID] != nil {
		c.handlers[answer.ID](address, answer)
	}
}
