package archive

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// slowVoterDelay, before scaling, is the time after which a voter no longer delays a pass that has a majority without it.
const slowVoterDelay = time.Second

// voterAnswers maps the address of a voter to the payload of its StatusOK.
type voterAnswers map[string][]byte

func (a voterAnswers) hasQuorum(descriptor *protocol.Descriptor) bool {
	return descriptor.HasQuorum(func(voter protocol.Replica) bool {
		_, hasAnswered := a[voter.Address]
		return hasAnswered
	})
}

// getNewerDescriptor is needed because a cached route keeps its followers for as long as its leader is right.
func getNewerDescriptor(cached, known *protocol.Descriptor) *protocol.Descriptor {
	if cached == nil || cached.Generation < known.Generation {
		return known
	}
	return cached
}

// askVoters sends read to each voter once. One that is down, or rejects it, is not in the result.
func (p *pass) askVoters(descriptor *protocol.Descriptor, read []byte, deadline time.Duration) voterAnswers {
	collected, _ := eventloop.Await(p.task, func(done func(voterAnswers, error)) {
		answers, isDone := voterAnswers{}, false
		var pending []string
		finishIfComplete := func() {
			isAwaited := func(address string) bool {
				return !slices.Contains(p.slowVoters, address) || !answers.hasQuorum(descriptor)
			}
			if !isDone && !slices.ContainsFunc(pending, isAwaited) {
				isDone = true
				done(answers, nil)
			}
		}
		for _, voter := range descriptor.Replicas {
			if voter.Role == quorum.RoleLearner {
				continue
			}
			pending = append(pending, voter.Address)
			p.SendToReplica(voter.Address, deadline, &protocol.EncodedOperation{
				Key: mvcc.GetOperationKey(read), Payload: read,
				Done: func(result []byte, err error) {
					if err == nil && !isDone {
						if status, payload := mvcc.CutStatus(result); status == mvcc.StatusOK {
							answers[voter.Address] = slices.Clone(payload)
						}
					}
					pending = slices.DeleteFunc(pending, func(address string) bool { return address == voter.Address })
					finishIfComplete()
				},
			})
		}
		p.Loop.After(p.Timing.Apply(slowVoterDelay), func() {
			if !isDone {
				p.addSlowVoters(pending)
				finishIfComplete()
			}
		})
	})
	return collected
}

func (p *pass) addSlowVoters(addresses []string) {
	p.slowVoters = slices.Compact(slices.Sorted(slices.Values(append(p.slowVoters, addresses...))))
}
