package txn

import (
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// cancellation is one try of CancelRequest. Like an attempt, it locks the evidence key of its timestamp
// before it writes the request row, which then decides what becomes of that lock.
type cancellation struct {
	client      *Coordinator
	identity    mvcc.Attempt
	evidenceKey []byte
	// checkedID is that of the lookup. A cancellation takes no primary lock that would keep it valid.
	checkedID uint64
	deadline  time.Duration
	done      func(Result, error)
}

// CancelRequest yields the final outcome of a request: the existing one, else OutcomeCancelled.
//
// The lookup also shows that the request range is available. A write to an unavailable one would leave
// the evidence lock undecided, which stops sealing.
func (c *Coordinator) CancelRequest(digest Digest, deadline time.Duration, done func(Result, error)) {
	c.reader.readRequest(digest, deadline, func(answer reply) {
		if result, err := decodeResult(answer); err != nil || result.Outcome <= OutcomeCancelled {
			done(result, err)
			return
		}
		started := &cancellation{
			client: c, identity: mvcc.Attempt{Primary: digest, Owner: c.options.Sender.GetOwner()},
			checkedID: answer.checkedID, deadline: deadline, done: done,
		}
		c.VerifyTailCount(deadline, func(err error) {
			if err != nil {
				done(Result{}, err)
				return
			}
			c.GetTimestamp(deadline, started.lockEvidence)
		})
	})
}

func (c *cancellation) lockEvidence(timestamp uint64, err error) {
	if check := c.client.options.CheckCancellation; err == nil && check != nil {
		err = check()
	}
	// A range recovery knows from the signing keys which processes may have answered.
	if canSign := c.client.options.CanSign; err == nil && canSign != nil && !canSign(timestamp) {
		err = ErrCannotSign
	}
	if err != nil {
		c.done(Result{}, err)
		return
	}
	c.identity.StartTimestamp, c.evidenceKey = timestamp, c.client.appendEvidenceKey(nil, timestamp)
	c.client.sendOperation(protocol.KindWrite, c.deadline, c.evidenceKey, mvcc.AppendPrewriteEvidence(nil, c.evidenceKey, &c.identity, nil), func(answer reply) {
		if answer.status != mvcc.StatusOK {
			c.client.resolveEvidence(c.evidenceKey, &c.identity, &mvcc.Request{})
			c.finishTry(&mvcc.Request{}, answer.err)
			return
		}
		key := keyspace.AppendRequestKey(nil, c.identity.Primary)
		c.client.reader.sendRequestOperation(protocol.KindWrite, c.deadline, key, mvcc.AppendCancelRequest(nil, key, timestamp, c.checkedID), c.handleCancellation)
	})
}

func (c *cancellation) handleCancellation(answer reply) {
	request, err := c.client.resolveEvidenceByReply(c.evidenceKey, &c.identity, answer)
	c.finishTry(&request, err)
}

// finishTry starts again if the sealer has closed the evidence key, a resolver has rolled the try back, or
// a period has been purged since the lookup.
func (c *cancellation) finishTry(request *mvcc.Request, err error) {
	switch {
	case err != nil:
		c.done(Result{}, err)
	case request.State.IsFinal():
		if request.StartTimestamp == c.identity.StartTimestamp {
			c.client.outcomes.rememberRequest(&c.client.outcomes.recentRecords.stored, c.identity.Primary, request)
		}
		c.done(convertRequest(request), nil)
	default:
		c.client.CancelRequest(c.identity.Primary, c.deadline, c.done)
	}
}
