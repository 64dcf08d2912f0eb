package eventloop

import "time"

// RetryPolicy configures Task.RetryCall. The zero value repeats a call at once and without a limit.
type RetryPolicy struct {
	// Delay precedes the second attempt. If MaxDelay is higher, each further delay doubles up to that.
	Delay, MaxDelay time.Duration
	// MaxAttemptCount, unless it is zero, bounds the number of attempts.
	MaxAttemptCount int
	// Deadline, unless it is zero, is the time of the loop from which a failed attempt is the last.
	Deadline time.Duration
	// IsPermanent, unless it is nil, selects the errors that are not retried.
	IsPermanent func(error) bool
}

// RetryCall repeats call until it succeeds or policy allows no further attempt. It returns the result of the last attempt.
func (t *Task) RetryCall(policy RetryPolicy, call func() error) error {
	for attemptCount, delay := 1, policy.Delay; ; attemptCount++ {
		err := call()
		if err == nil || attemptCount == policy.MaxAttemptCount || policy.IsPermanent != nil && policy.IsPermanent(err) ||
			policy.Deadline != 0 && t.loop.Now() >= policy.Deadline {
			return err
		}
		if delay > 0 {
			t.Sleep(delay)
		}
		delay = max(delay, min(2*delay, policy.MaxDelay))
	}
}
