package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

const (
	// historyPageSize exceeds the gaps that a listing passes, so a page without a further action is the last.
	historyPageSize     = 64
	historyPollInterval = 30 * time.Second
)

// loggedDigests is recordedAccess.Digests by the records in the log. It has only the names in those, with "" after a removal.
type loggedDigests map[string]string

// applyAction ignores all actions but the changes that gatewayName has recorded.
func (d loggedDigests) applyAction(action *evidence.AdminAction, gatewayName string) {
	var parameters struct{ Changes []accessChange }
	if action.Method != loadCredentialsMethod || action.Gateway != gatewayName || json.Unmarshal([]byte(action.Parameters), &parameters) != nil {
		return
	}
	for _, change := range parameters.Changes {
		d[change.Name] = ""
	}
	for _, change := range parameters.Changes {
		d[change.Name] += change.SHA256
	}
}

// logReading is the state of the log, as of a time after credentialLog.attemptCount had that value.
type logReading struct {
	digests      loggedDigests
	attemptCount uint64
}

// logFollower folds the pages of actions into digests.
type logFollower struct {
	gatewayName string
	digests     loggedDigests
	// lastAction starts the next page. It is the zero value before the first action.
	lastAction evidence.AdminAction
}

// applyPage reports whether the page from lastAction on has reached the end of the log. If a range recovery has lost lastAction, f starts again.
func (f *logFollower) applyPage(page adminlog.Page) (isAtEnd bool) {
	if f.lastAction.Number != 0 && (len(page.Leaves) == 0 || *page.Leaves[0].AdminAction != f.lastAction) {
		f.digests, f.lastAction = loggedDigests{}, evidence.AdminAction{}
		return false
	}
	for _, leaf := range page.Leaves {
		f.lastAction = *leaf.AdminAction
		f.digests.applyAction(leaf.AdminAction, f.gatewayName)
	}
	return page.NextNumber == 0 || len(page.Leaves) <= 1
}

// followLog sends a reading after each historyPollInterval, until ctx is done. Another gateway can commit an action of an earlier process at any time.
func (l *credentialLog) followLog(ctx context.Context, logic *core.Core, recorder *adminlog.Recorder, readings chan<- logReading) {
	follower, retryDelay := logFollower{gatewayName: l.gatewayName, digests: loggedDigests{}}, credentialPollInterval
	for ctx.Err() == nil {
		attemptCount, number := l.attemptCount.Load(), max(follower.lastAction.Number, 1)
		callCtx, cancel := context.WithTimeout(ctx, recordTimeout)
		page, err := core.RunTask(callCtx, logic, func(task *eventloop.Task, deadline time.Duration) (adminlog.Page, error) {
			if err := logic.CheckReadiness(); err != nil {
				return adminlog.Page{}, err
			} else if recorder.GetPendingCount() > 0 {
				return adminlog.Page{}, errors.New("the gateway has pending actions")
			}
			return adminlog.ReadPage(task, logic.Transactions, number, historyPageSize, deadline)
		})
		if cancel(); err != nil {
			if retryDelay == historyPollInterval && ctx.Err() == nil {
				slog.Warn("cannot compare the credentials with their records yet", "error", err)
			}
			wait.Sleep(ctx, retryDelay)
			retryDelay = min(2*retryDelay, historyPollInterval)
		} else if retryDelay = credentialPollInterval; follower.applyPage(page) {
			select {
			case readings <- logReading{maps.Clone(follower.digests), attemptCount}:
			case <-ctx.Done():
			}
			wait.Sleep(ctx, historyPollInterval)
		}
	}
}
