package eventloop_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/testing/simworld"
)

func TestRetryCallFollowsItsPolicy(t *testing.T) {
	const failureCount = 4
	errFailed := errors.New("the attempt has failed")
	for name, test := range map[string]struct {
		policy          eventloop.RetryPolicy
		expectedSeconds []int
		expectedErr     error
	}{
		"no delay":        {eventloop.RetryPolicy{}, []int{0, 0, 0, 0, 0}, nil},
		"constant delay":  {eventloop.RetryPolicy{Delay: time.Second}, []int{0, 1, 2, 3, 4}, nil},
		"doubling delay":  {eventloop.RetryPolicy{Delay: time.Second, MaxDelay: 3 * time.Second}, []int{0, 1, 3, 6, 9}, nil},
		"attempt limit":   {eventloop.RetryPolicy{MaxAttemptCount: 2}, []int{0, 0}, errFailed},
		"deadline":        {eventloop.RetryPolicy{Delay: time.Second, Deadline: 2 * time.Second}, []int{0, 1, 2}, errFailed},
		"permanent error": {eventloop.RetryPolicy{IsPermanent: func(err error) bool { return errors.Is(err, errFailed) }}, []int{0}, errFailed},
	} {
		t.Run(name, func(t *testing.T) {
			world := simworld.New(1)
			t.Cleanup(world.Close)
			loop := world.NewProcess("process")
			var seconds []int
			err := errors.New("RetryCall has not returned")
			eventloop.Spawn(loop, func(task *eventloop.Task) {
				err = task.RetryCall(test.policy, func() error {
					if seconds = append(seconds, int(loop.Now()/time.Second)); len(seconds) <= failureCount {
						return errFailed
					}
					return nil
				})
			})
			world.RunFor(time.Minute)
			require.Equal(t, test.expectedErr, err)
			require.Equal(t, test.expectedSeconds, seconds)
		})
	}
}
