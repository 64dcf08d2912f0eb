// Package probe measures the bare round trips of a transfer between real processes, and fetches the counters of nodes.
//
// Probes have their own connections and goroutines. They wait for no event loop, frame queue, disk or lock of the
// database, so their time is what the machines and the network cost, while the process has a free processor. The simulation has none.
package probe

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// Quorum is a broadcast that ends with Count answers.
type Quorum struct {
	Addresses []string
	Count     int
}

// Round is a round trip to the leader of a range, which first waits for a quorum of its followers.
type Round struct {
	Leader    string
	Followers Quorum
}

// Transfer is the five sequential round trips of a transfer: two for the slowest of Locks, one for Oracle and two for Commit.
type Transfer struct {
	Locks  []Round
	Oracle Quorum
	Commit Round
}

// Answer ends a round trip.
type Answer struct {
	// HasDialed means that it has waited for a new connection, so its time is not that of a bare round trip.
	HasDialed bool
}

// Statistics are the counters of one node process.
type Statistics struct {
	// ProcessID changes when the counters restart from zero.
	ProcessID         uint64
	PageFileReadCount uint64
	// PeriodCounts has the number of archived periods of each account range that the node leads.
	PeriodCounts []uint64
}

// ProbeTransfer sends the round trips of transfer, and returns their duration.
func (c *Client) ProbeTransfer(transfer Transfer) (time.Duration, Answer, error) {
	startTime := time.Now()
	locks, err := gatherAnswers(transfer.Locks, len(transfer.Locks), c.probeRound)
	if err != nil {
		return 0, Answer{}, err
	}
	oracle, err := c.probeQuorum(transfer.Oracle)
	if err != nil {
		return 0, Answer{}, err
	}
	commit, err := c.probeRound(transfer.Commit)
	return time.Since(startTime), Answer{HasDialed: locks.HasDialed || oracle.HasDialed || commit.HasDialed}, err
}

// FetchStatistics returns the counters of the node at address.
func (c *Client) FetchStatistics(address string) (Statistics, error) {
	statistics, _, err := callNode[Statistics](c, address, "Service.GetStatistics", true)
	return statistics, err
}

func (c *Client) probeRound(round Round) (Answer, error) {
	answer, hasDialed, err := callNode[Answer](c, round.Leader, "Service.ProbeQuorum", round.Followers)
	return Answer{HasDialed: answer.HasDialed || hasDialed}, err
}

func (c *Client) probeQuorum(quorum Quorum) (Answer, error) {
	return gatherAnswers(quorum.Addresses, quorum.Count, func(address string) (Answer, error) { return c.probeRound(Round{Leader: address}) })
}

// gatherAnswers probes all targets at once, and returns after neededCount answers. The other probes end by themselves.
func gatherAnswers[Target any](targets []Target, neededCount int, probe func(Target) (Answer, error)) (combined Answer, err error) {
	if neededCount > len(targets) || len(targets) > maxTargetCount {
		return combined, fmt.Errorf("a probe needs %d answers of %d nodes, which may be at most %d", neededCount, len(targets), maxTargetCount)
	}
	type result struct {
		Answer
		err error
	}
	results := make(chan result, len(targets))
	for _, target := range targets {
		go func() {
			answer, err := probe(target)
			results <- result{answer, err}
		}()
	}
	for spareCount := len(targets) - neededCount; neededCount > 0; {
		if next := <-results; next.err == nil {
			neededCount, combined.HasDialed = neededCount-1, combined.HasDialed || next.HasDialed
		} else if spareCount, err = spareCount-1, errors.Join(err, next.err); spareCount < 0 {
			return Answer{}, err
		}
	}
	return combined, nil
}

// maxTargetCount exceeds the members of any range.
const maxTargetCount = 64

// Service answers the probes of a node. Package net/rpc calls its exported methods.
type Service struct {
	client        *Client
	getStatistics func(context.Context) (Statistics, error)
}

// ProbeQuorum answers once quorum has, which is at once if it is empty.
func (s *Service) ProbeQuorum(quorum Quorum, answer *Answer) (err error) {
	*answer, err = s.client.probeQuorum(quorum)
	return err
}

// GetStatistics ignores its argument.
func (s *Service) GetStatistics(_ bool, statistics *Statistics) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), s.client.timeout)
	defer cancel()
	*statistics, err = s.getStatistics(ctx)
	return err
}
