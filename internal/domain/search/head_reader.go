package search

import (
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// headBytesPerSecond limits the reads of the head, which has all totals, and shares its connection with the transfers.
const headBytesPerSecond = 8 << 20

// headReader lets concurrent calls share their reads of the head.
type headReader struct {
	isRunning bool
	// waiters are served by the next read, which has the latest of their deadlines.
	waiters  []func(struct{}, error)
	deadline time.Duration
}

// refreshHead updates lastHead by a read that starts after the call.
func (s *Service) refreshHead(task *eventloop.Task, deadline time.Duration) error {
	_, err := eventloop.Await(task, func(done func(struct{}, error)) {
		reader := &s.headReader
		if reader.waiters, reader.deadline = append(reader.waiters, done), max(reader.deadline, deadline); !reader.isRunning {
			reader.isRunning = true
			s.options.Loop.Post(func() { eventloop.Spawn(s.options.Loop, s.runHeadReads) })
		}
	})
	return err
}

func (s *Service) runHeadReads(task *eventloop.Task) {
	reader := &s.headReader
	for len(reader.waiters) > 0 {
		if delay := s.headReadTime + time.Duration(len(s.lastValue))*time.Second/headBytesPerSecond - s.options.Loop.Now(); delay > time.Millisecond {
			task.Sleep(delay)
		}
		waiters, rows := reader.waiters, s.newStore(task, reader.deadline)
		reader.waiters, reader.deadline = nil, 0
		_, err := rows.readHead()
		for _, done := range waiters {
			done(struct{}{}, err)
		}
	}
	reader.isRunning = false
}
