package adminlog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

// UnverifiedSuffix follows the credential's name in the record of an action that no gateway may have accepted. No name has a space.
const UnverifiedSuffix = " (unverified)"

// adoptionDelay lets a running author commit its actions first, and so in their order, once the cluster serves again.
const adoptionDelay = 3 * retryDelay

// handleOffer commits the copies of a node, unless it is busy with an earlier offer. Nodes repeat them.
func (r *Recorder) handleOffer(address string, copies [][]byte) {
	if r.isAdopting {
		return
	}
	r.isAdopting = true
	eventloop.Spawn(r.options.Loop, func(task *eventloop.Task) {
		defer func() { r.isAdopting = false }()
		adopted, err := r.openCopies(task, address, copies)
		if err != nil || len(adopted) == 0 {
			return
		}
		task.Sleep(adoptionDelay)
		// The numbers that r has compared with its own actions have not been compared with these.
		adopter := newIdleRecorder(r.options)
		for _, queued := range adopted {
			adopter.shareAction(queued)
		}
		for _, queued := range adopted {
			for adopter.commitAction(task, queued) != nil {
				task.Sleep(retryDelay)
			}
			adopter.releaseCopy(queued.copy)
		}
	})
}

// openCopies returns the distinct actions of copies that are not in the queue, oldest first. It releases the invalid copies.
func (r *Recorder) openCopies(task *eventloop.Task, address string, copies [][]byte) (adopted []*queuedAction, _ error) {
	for _, encoded := range copies {
		copied := &actionCopy{id: computeCopyID(encoded), holders: map[string]bool{address: true}}
		action, keyID, err := openCopy(encoded, r.options.Signer.GetCertificate().RootKey)
		if err != nil {
			r.options.Logger.Error("dropping an invalid copy of an administrative action", "node", address, "id", copied.id, "error", err)
			r.releaseCopy(copied)
			continue
		}
		// A gateway that restarts with another key signs a second copy.
		if r.sharedActions[action.getKey()] != nil || slices.ContainsFunc(adopted, func(other *queuedAction) bool { return other.getKey() == action.getKey() }) {
			continue
		}
		revocation, err := eventloop.Await(task, func(done func(txn.Result, error)) {
			r.options.Transactions.LookUpRequest(evidence.ComputeKeyChangeDigest(evidence.ActionRevoke, keyID), r.options.Loop.Now()+operationTimeout, done)
		})
		if err != nil {
			return nil, err
		}
		if revocation.Outcome == txn.OutcomeCommitted {
			action.Credential = strings.TrimSuffix(action.Credential, UnverifiedSuffix) + UnverifiedSuffix
		}
		adopted = append(adopted, &queuedAction{PendingAction: action, copy: copied})
	}
	slices.SortStableFunc(adopted, func(left, right *queuedAction) int { return cmp.Compare(left.RequestTime, right.RequestTime) })
	return adopted, nil
}
