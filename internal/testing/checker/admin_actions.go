package checker

import "github.com/kalden/kalden/evidence"

// AcceptedAction is an administrative call that a gateway has allowed to run. Its Parameters are unique in a history.
type AcceptedAction struct{ Identity, Method, Parameters string }

// AddAcceptedAction requires a record of action in the log of the read-out.
func (t *Traffic) AddAcceptedAction(action AcceptedAction) {
	t.history.AcceptedActions = append(t.history.AcceptedActions, action)
}

// checkAdminActions requires consecutive numbers, at most one record per call, and one for each accepted call.
func (c *checker) checkAdminActions() {
	isRecorded, isSeen, expectedNumber := map[AcceptedAction]bool{}, map[evidence.AdminAction]bool{}, uint64(0)
	for index := range c.Log {
		if c.Log[index].Type != evidence.TypeAdminAction {
			continue
		}
		leaf, err := evidence.ParseLeaf(c.SampledLeaves[index])
		if expectedNumber++; err == nil {
			err = leaf.CheckAdminAction()
		}
		if err != nil {
			c.addViolation(CheckEvidence, "record %d: %v", index, err)
			continue
		}
		action := *leaf.AdminAction
		if action.Number != expectedNumber {
			c.addViolation(CheckEvidence, "record %d has administrative action number=%d, expected %d", index, action.Number, expectedNumber)
		}
		if action.Number = 0; isSeen[action] {
			c.addViolation(CheckAtMostOnce, "record %d repeats the administrative action %+v", index, action)
		}
		isSeen[action], isRecorded[AcceptedAction{leaf.Caller, action.Method, action.Parameters}] = true, true
	}
	for _, accepted := range c.AcceptedActions {
		if !isRecorded[accepted] {
			c.addViolation(CheckEvidence, "the log lacks the administrative action %+v", accepted)
		}
	}
}
