package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/testing/checker"
)

// adminActionInterval is the mean time between two administrative actions.
const adminActionInterval = 150 * time.Millisecond

// adminActionCountName is the key under which the checker counts the records of actions.
const adminActionCountName = "record_admin_action"

// ActionStore is an adminlog.Store that survives the restarts of its gateway.
type ActionStore struct {
	Actions map[uint64]adminlog.PendingAction
	// SaveErr and RemoveErr, if set, make the method fail without a change.
	SaveErr, RemoveErr error
	// OnCall, if set, runs in the job of each call.
	OnCall func()
}

// SaveAction implements adminlog.Store.
func (s *ActionStore) SaveAction(action adminlog.PendingAction) error {
	if s.OnCall != nil {
		s.OnCall()
	}
	if s.SaveErr == nil {
		s.Actions[action.RequestTime] = action
	}
	return s.SaveErr
}

// RemoveAction implements adminlog.Store.
func (s *ActionStore) RemoveAction(requestTime uint64) error {
	if s.OnCall != nil {
		s.OnCall()
	}
	if s.RemoveErr == nil {
		delete(s.Actions, requestTime)
	}
	return s.RemoveErr
}

func (c *Cluster) startActionRecorder(g *Gateway) {
	if g.ActionStore == nil {
		g.ActionStore = &ActionStore{Actions: map[uint64]adminlog.PendingAction{}}
	}
	var savedActions []adminlog.PendingAction
	for _, requestTime := range slices.Sorted(maps.Keys(g.ActionStore.Actions)) {
		savedActions = append(savedActions, g.ActionStore.Actions[requestTime])
	}
	g.ActionRecorder = g.StartActionRecorder(g.name, g.ActionStore, savedActions)
}

// startAdminActions records actions on random gateways until endTime.
func (r *run) startAdminActions(endTime time.Duration) {
	if !r.scenario.HasAdminActions || r.World.Now() >= endTime {
		return
	}
	r.World.After(r.World.DrawDuration(0, 2*adminActionInterval), func() { r.startAdminActions(endTime) })
	g, accepted := *r.drawGateway(), checker.AcceptedAction{Identity: "operator", Method: "/kalden.v1.Admin/SplitRange", Parameters: fmt.Sprint(r.random.Uint64())}
	action := adminlog.PendingAction{Identity: accepted.Identity, AdminAction: evidence.AdminAction{Method: accepted.Method, Parameters: accepted.Parameters}}
	g.Process.Post(func() {
		eventloop.Spawn(g.Process, func(task *eventloop.Task) {
			r.reportFailure(g.ActionRecorder.RecordAction(task, action, g.Process.Now()+defaultCallTimeout))
			r.traffic.AddAcceptedAction(accepted)
		})
	})
}

// checkListedActions requires that the cluster lists expectedCount actions.
func (r *run) checkListedActions(expectedCount int) error {
	if expectedCount == 0 {
		return nil
	}
	g := r.drawGateway()
	return r.waitForCallback("list the administrative actions", func(done func(error)) {
		g.Process.Post(func() {
			eventloop.Spawn(g.Process, func(task *eventloop.Task) {
				page, err := adminlog.ReadPage(task, g.Transactions, 1, expectedCount, g.Process.Now()+stageTimeout)
				if err == nil && (len(page.Leaves) != expectedCount || page.NextNumber != 0) {
					err = fmt.Errorf("the page has %d actions and next_number=%d, expected %d and 0", len(page.Leaves), page.NextNumber, expectedCount)
				}
				done(err)
			})
		})
	})
}
