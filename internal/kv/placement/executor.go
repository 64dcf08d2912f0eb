package placement

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// Intervals, before protocol.Timing is applied.
const (
	scheduleInterval = reportInterval
	// moveTimeout bounds one membership change, which includes sending snapshots.
	moveTimeout = 30 * time.Minute
	// moveRequestTimeout outlasts the queue of an overloaded node.
	moveRequestTimeout = 3 * requestTimeout
	maxPollInterval    = 500 * time.Millisecond
	// keptLearnerTimeout ends a move that only waits for the removal of learners, so that it delays no repair of its range.
	keptLearnerTimeout = 5 * time.Second
	failedMoveDelay    = time.Second
	loadHoldDuration   = 3 * loadTimeConstant
)

// errMoveObsolete ends a move that was planned from an outdated descriptor or report.
var errMoveObsolete = errors.New("range has changed since the move was planned")

// runScheduler plans and starts moves, once per interval for the rest of the term.
func (l *leader) runScheduler() {
	if !l.isCurrent() {
		return
	}
	l.loop.After(l.timing.Apply(scheduleInterval), l.runScheduler)
	var moves []*move
	l.host.RunGuarded(func() { moves = l.planStep() })
	for _, planned := range moves {
		eventloop.Spawn(l.loop, func(task *eventloop.Task) { l.runMove(task, planned) })
	}
}

// planStep runs the scheduler once and marks its moves as running.
func (l *leader) planStep() []*move {
	l.detectOverload()
	state := l.getClusterState()
	result := planMoves(state)
	l.trackRepair(result.isRepairing)
	l.recordOutages(state)
	if state.isLivenessKnown {
		l.ranking, l.successors = state.buildRanking(), state.listSuccessors()
	}
	l.newTails, l.meanLoad, l.weightLimits = nil, result.meanLoad, state.getWeightLimits()
	l.loadHistory, l.dataHistory, l.leaderHistory, l.cacheHistory = state.loadHistory, state.dataHistory, state.leaderHistory, state.cacheHistory
	l.loadTrend, l.lostStores = state.loadTrend, state.listLostStores()
	if next := state.hotSet; next.Revision != l.hotSet.Revision {
		l.logger.Info("changing hot set", "copysets", next.Copysets, "copyset_count", next.CopysetCount, "load_copyset_count", next.LoadCopysetCount,
			"all_members_lead", next.AllMembersLead, "leader_count", next.LeaderCount, "spans_cluster", next.SpansCluster)
		l.host.Propose(protocol.EncodeJSON(request{Version: formatVersion, Action: actionSetHotSet, HotSet: &next}))
	}
	for storeID, observed := range l.observations {
		store := state.storesByID[storeID]
		observed.hasSurplusVoters = store != nil && observed.report.VoterCount > store.voterCount
		observed.isSampleRequested, observed.imbalancedRunCount = false, 0
	}
	for _, store := range result.sampledStores {
		l.observations[store].isSampleRequested = true
	}
	for _, store := range result.imbalancedStores {
		l.observations[store].imbalancedRunCount = state.storesByID[store].imbalancedRunCount + 1
	}
	for _, planned := range result.moves {
		l.runningMoves.Set(planned.descriptor.ID, planned)
	}
	return result.moves
}

func (l *leader) runMove(task *eventloop.Task, planned *move) {
	logger := l.logger.With("range_id", planned.descriptor.ID, "reason", planned.reason, "voters", planned.voters, "new_leader", planned.newLeader.Address)
	descriptor, err := l.executeMove(task, planned)
	if descriptor != nil {
		// The next run must not see the descriptor from before the move.
		err = errors.Join(err, l.newClient(task, requestTimeout).RecordRanges(descriptor))
	}
	if err == nil {
		logger.Info("moved range")
		l.countRepairMove(planned)
	} else if l.isCurrent() && !errors.Is(err, errMoveObsolete) {
		logger.Warn("abandoned range move", "error", err)
		task.Sleep(l.timing.Apply(failedMoveDelay))
	}
	l.finishMove(planned)
}

// finishMove suspends leader balancing on the stores of the move until their reports reflect it.
func (l *leader) finishMove(planned *move) {
	l.runningMoves.Delete(planned.descriptor.ID)
	if planned.newLeader.Store == 0 {
		return
	}
	duration := 2 * reportInterval
	if planned.reason == reasonLoad || planned.reason == reasonOverload || planned.reason == reasonNewTail {
		duration = loadHoldDuration
	}
	l.holdLeaders(planned.oldLeader, l.loop.Now()+l.timing.Apply(duration))
	l.holdLeaders(planned.newLeader.Store, l.loop.Now()+l.timing.Apply(duration))
}

// executeMove returns the last descriptor that it saw, if that differs from the planned one.
func (l *leader) executeMove(task *eventloop.Task, planned *move) (*protocol.Descriptor, error) {
	key := planned.descriptor.StartKey
	status, err := l.newClient(task, moveRequestTimeout).DescribeRange(key)
	if err != nil {
		return nil, err
	}
	if status.Descriptor.Generation != planned.descriptor.Generation {
		return status.Descriptor, errMoveObsolete
	}
	if len(planned.voters) == 0 {
		if leader, _ := status.Descriptor.FindReplica(status.Leader); leader.Store != planned.oldLeader && planned.reason != reasonNewTail {
			return nil, errMoveObsolete
		}
		return nil, l.transferLeader(task, planned, status)
	}
	if err = l.setVoters(task, planned, &status); err == nil && planned.newLeader.Store != 0 {
		err = l.transferLeader(task, planned, status)
	}
	return status.Descriptor, err
}

// setVoters polls the range until it has the planned voters, and keeps status up to date. After an
// error the range may have extra members, which the scheduler then removes or promotes.
func (l *leader) setVoters(task *eventloop.Task, planned *move, status *protocol.RangeStatus) error {
	deadline, delay := l.loop.Now()+l.timing.Apply(moveTimeout), pollInterval
	reachedTime, changeTime := l.loop.Now(), l.loop.Now()
	for l.isCurrent() && l.loop.Now() < deadline {
		if err := l.checkNewVoters(planned, status.Descriptor); err != nil {
			return err
		}
		result, err := l.newClient(task, moveRequestTimeout).SendAdmin(protocol.AdminRequest{
			Action: protocol.ActionSetReplicas, Key: planned.descriptor.StartKey, Targets: planned.voters, Generation: status.Descriptor.Generation,
		})
		if err != nil {
			return err
		}
		if result.Status.Descriptor.Generation != status.Descriptor.Generation {
			delay, changeTime = pollInterval, l.loop.Now()
		}
		if *status = result.Status; result.IsDone {
			return nil
		}
		if planned.hasVoters(status.Descriptor) && l.loop.Now()-changeTime >= l.timing.Apply(keptLearnerTimeout) {
			return errMoveObsolete // The scheduler continues it.
		}
		if learner, isSilent := l.findSilentLearner(planned, *status); !isSilent {
			reachedTime = l.loop.Now()
		} else if l.loop.Now()-reachedTime >= l.timing.Apply(unreachableTimeout) {
			return l.abandonCopy(task, planned, *status, learner)
		}
		task.Sleep(l.timing.Apply(delay))
		delay = min(delay*5/4, maxPollInterval)
	}
	return errors.New("membership change timed out or the placement leader changed")
}

// hasVoters reports whether the voters of current are exactly the planned ones.
func (m *move) hasVoters(current *protocol.Descriptor) bool {
	return !current.IsJoint() && current.CountVoters() == len(m.voters) && !slices.ContainsFunc(m.voters, func(voter protocol.Location) bool {
		member, isMember := current.FindStore(voter.Store)
		return !isMember || !member.Role.CanVote()
	})
}

// checkNewVoters fails if a failure or an operator's command has invalidated the plan of a move.
func (l *leader) checkNewVoters(planned *move, current *protocol.Descriptor) error {
	survivesDrains := planned.getTarget().HasQuorum(func(member protocol.Replica) bool { return l.registry.getState(member.Store) != StateDraining })
	survivesDrains = survivesDrains || needsEveryNode(len(planned.voters), l.registry.byName.Len())
	// A change from five voters to four drops only a dead one (mustDropDeadVoters).
	isShrinking := len(planned.voters) < current.CountVoters() && (current.CountVoters() == quorum.MaxVoterCount || len(planned.voters) <= quorum.MinVoterCount)
	for _, voter := range planned.voters {
		member, isMember := current.FindStore(voter.Store)
		switch state := l.registry.getState(voter.Store); {
		case isShrinking && !l.isLive(voter.Store):
			return fmt.Errorf("remaining voter %s is down", voter.Address)
		case isMember && member.Role.CanVote():
		case !l.isLive(voter.Store):
			return fmt.Errorf("new voter %s is down", voter.Address)
		case state == StateDecommissioning || state == StateDraining && !survivesDrains:
			return fmt.Errorf("new voter %s has state=%s", voter.Address, state)
		}
	}
	return nil
}

func (l *leader) transferLeader(task *eventloop.Task, planned *move, status protocol.RangeStatus) error {
	target, _ := status.Descriptor.FindStore(planned.newLeader.Store)
	if slices.Contains(status.UnhealthyReplicas, target.ID) {
		return fmt.Errorf("new leader %s is down or needs a snapshot", target.Address)
	}
	_, err := l.newClient(task, requestTimeout).CompleteAdmin(protocol.AdminRequest{
		Action: protocol.ActionTransferLeader, Key: planned.descriptor.StartKey, Targets: []protocol.Location{planned.newLeader},
	})
	return err
}
