// Package wait blocks a goroutine in real time. Logic on an event loop must not use it.
package wait

import (
	"context"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// Sleep waits for duration. It returns early, with false, if ctx ends.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// PollUntilSuccess calls check every interval until it returns nil or a backoff.Permanent error.
// After timeout it returns the last error of check.
func PollUntilSuccess(ctx context.Context, interval, timeout time.Duration, check func() error) error {
	_, err := backoff.Retry(ctx, func() (struct{}, error) { return struct{}{}, check() },
		backoff.WithBackOff(backoff.NewConstantBackOff(interval)), backoff.WithMaxElapsedTime(timeout))
	return err
}
