package archive

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// slowVoterDelay, before scaling, is the time after which a voter no longer delays a pass that has a majority without it.
const slowVoterDelay = time.Second

// confirmPage returns nil once a majority of the voters has the rows of expected in [p.cursor, endKey), and none has
// reported others. The purge deletes the rows of all replicas, so a leader that has lost some must not be the only
// source of the archive. The leader is asked too, because it may have changed since the page was read.
func (p *pass) confirmPage(expected mvcc.RowDigest, endKey []byte) error {
	for deadline := p.getDeadline(); p.Loop.Now() < deadline; p.task.Sleep(p.Timing.Apply(splitPollInterval)) {
		route, isCached := p.GetRoute(p.cursor)
		if !isCached || bytes.Compare(route.Descriptor.EndKey, endKey) < 0 {
			return errSuperseded
		}
		// A cached route keeps its followers for as long as its leader is right.
		if route.Descriptor.Generation < p.span.Generation {
			route.Descriptor = p.span
		}
		digests := p.collectDigests(route.Descriptor, endKey, deadline)
		for _, voter := range route.Descriptor.Replicas {
			if actual, hasAnswered := digests[voter.Address]; hasAnswered && actual != expected {
				return fmt.Errorf("the replicas differ, so none is purged; run kalden audit: the leader read %+v, and address=%s has %+v", expected, voter.Address, actual)
			}
		}
		if digests.hasQuorum(route.Descriptor) {
			return nil
		}
	}
	return fmt.Errorf("no majority of the voters has confirmed the page: %w", protocol.ErrDeadlineExceeded)
}

// voterDigests maps the address of a voter to its answer.
type voterDigests map[string]mvcc.RowDigest

func (d voterDigests) addResult(address string, result []byte) {
	if status, payload := mvcc.CutStatus(result); status == mvcc.StatusOK {
		d[address], _ = mvcc.DecodeRowDigest(payload) // A malformed digest differs.
	}
}

func (d voterDigests) hasQuorum(descriptor *protocol.Descriptor) bool {
	return descriptor.HasQuorum(func(voter protocol.Replica) bool {
		_, hasAnswered := d[voter.Address]
		return hasAnswered
	})
}

// collectDigests asks each voter once. One that is down, or has not applied the freeze, is not in the result.
func (p *pass) collectDigests(descriptor *protocol.Descriptor, endKey []byte, deadline time.Duration) voterDigests {
	collected, _ := eventloop.Await(p.task, func(done func(voterDigests, error)) {
		digests, isDone := voterDigests{}, false
		var pending []string
		finishIfComplete := func() {
			isAwaited := func(address string) bool {
				return !slices.Contains(p.slowVoters, address) || !digests.hasQuorum(descriptor)
			}
			if !isDone && !slices.ContainsFunc(pending, isAwaited) {
				isDone = true
				done(digests, nil)
			}
		}
		for _, voter := range descriptor.Replicas {
			if voter.Role == quorum.RoleLearner {
				continue
			}
			pending = append(pending, voter.Address)
			p.SendToReplica(voter.Address, deadline, &protocol.EncodedOperation{
				Key: p.cursor, Payload: mvcc.AppendDigestFrozenRows(nil, p.cursor, endKey, p.periodID),
				Done: func(result []byte, err error) {
					if err == nil && !isDone {
						digests.addResult(voter.Address, result)
					}
					pending = slices.DeleteFunc(pending, func(address string) bool { return address == voter.Address })
					finishIfComplete()
				},
			})
		}
		p.Loop.After(p.Timing.Apply(slowVoterDelay), func() {
			if !isDone {
				p.slowVoters = append(p.slowVoters, pending...)
				finishIfComplete()
			}
		})
	})
	return collected
}
