package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

const (
	historyPageSize = 64
	// maxHistoryRetryDelay ends the doubling of the delay after a failed page.
	maxHistoryRetryDelay = time.Minute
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

// readLoggedDigests repeats each page until it succeeds. It returns nil once ctx is done.
func readLoggedDigests(ctx context.Context, logic *core.Core, recorder *adminlog.Recorder, gatewayName string) loggedDigests {
	digests, retryDelay := loggedDigests{}, credentialPollInterval
	for number := uint64(1); number != 0; {
		callCtx, cancel := context.WithTimeout(ctx, recordTimeout)
		page, err := core.RunTask(callCtx, logic, func(task *eventloop.Task, deadline time.Duration) (adminlog.Page, error) {
			if err := logic.CheckReadiness(); err != nil {
				return adminlog.Page{}, err
			} else if recorder.GetPendingCount() > 0 {
				return adminlog.Page{}, errors.New("the gateway has pending actions")
			}
			return adminlog.ReadPage(task, logic.Transactions, number, historyPageSize, deadline)
		})
		if cancel(); ctx.Err() != nil {
			return nil
		} else if err != nil {
			if retryDelay == maxHistoryRetryDelay {
				slog.Warn("cannot compare the credentials with their records yet", "error", err)
			}
			wait.Sleep(ctx, retryDelay)
			retryDelay = min(2*retryDelay, maxHistoryRetryDelay)
			continue
		}
		for _, leaf := range page.Leaves {
			digests.applyAction(leaf.AdminAction, gatewayName)
		}
		number = page.NextNumber
	}
	return digests
}
