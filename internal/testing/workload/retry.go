package workload

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Preparation and verification are not measured, so they wait for a cluster that is slow or recovering.
const (
	attemptTimeout = 15 * time.Second
	retryTimeout   = 90 * time.Second
)

// retryUntilAvailable repeats attempt while it fails with a transient gRPC status.
func retryUntilAvailable(ctx context.Context, attempt func(context.Context) error) error {
	policy := backoff.NewExponentialBackOff()
	policy.InitialInterval, policy.MaxInterval = 20*time.Millisecond, time.Second
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		err := attempt(ctx)
		if err != nil && !isTransient(err) {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithBackOff(policy), backoff.WithMaxElapsedTime(retryTimeout))
	return err
}

// callUntilAvailable is retryUntilAvailable for one API call.
func callUntilAvailable[Request, Response any](ctx context.Context,
	call func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, err error) {
	err = retryUntilAvailable(ctx, func(ctx context.Context) error {
		response, err = call(ctx, request)
		return err
	})
	return response, err
}

func isTransient(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.ResourceExhausted
}

// forEachIndex calls visit for each index below count, on up to workerCount goroutines, until one fails.
func forEachIndex(ctx context.Context, count, workerCount int, visit func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var takenCount atomic.Int64
	for range min(workerCount, count) {
		group.Go(func() error {
			for ctx.Err() == nil {
				index := int(takenCount.Add(1)) - 1
				if index >= count {
					return nil
				}
				if err := visit(ctx, index); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// sleepUntil returns the error of ctx, at endTime or when ctx ends.
func sleepUntil(ctx context.Context, endTime time.Time) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(endTime)):
	}
	return ctx.Err()
}
