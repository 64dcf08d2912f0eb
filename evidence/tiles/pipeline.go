package tiles

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// RunPipeline processes the indexes in [start, end) in three stages. prepare and consume are called
// in index order; the functions that prepare returns run on workerCount goroutines. It returns the
// error of the lowest index that fails, and holds a bounded number of results. With one worker it
// starts no goroutine.
func RunPipeline[T any](ctx context.Context, start, end uint64, workerCount int,
	prepare func(index uint64) func() (T, error), consume func(T) error,
) error {
	if workerCount == 1 {
		return runSequentially(ctx, start, end, prepare, consume)
	}
	type job struct {
		work     func() (T, error)
		value    T
		err      error
		finished chan struct{}
	}
	unstarted, ordered := make(chan *job, 4*workerCount), make(chan *job, 4*workerCount)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(ordered)
		defer close(unstarted)
		for index := start; index < end; index++ {
			next := &job{work: prepare(index), finished: make(chan struct{})}
			select {
			case ordered <- next:
				unstarted <- next
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	for range workerCount {
		group.Go(func() error {
			for next := range unstarted {
				if next.err = ctx.Err(); next.err == nil {
					next.value, next.err = next.work()
				}
				close(next.finished)
			}
			return nil
		})
	}
	group.Go(func() error {
		for next := range ordered {
			<-next.finished
			if next.err != nil {
				return next.err
			}
			if err := consume(next.value); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func runSequentially[T any](ctx context.Context, start, end uint64, prepare func(index uint64) func() (T, error), consume func(T) error) error {
	for index := start; index < end && ctx.Err() == nil; index++ {
		value, err := prepare(index)()
		if err == nil {
			err = consume(value)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}
