package search

import (
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// CountRanges lists the ranges of the index.
func (s *Service) CountRanges(task *eventloop.Task, deadline time.Duration) (int, error) {
	ranges, err := s.newStore(task, deadline).listRanges()
	return len(ranges), err
}

// DropImports writes the head as an earlier release does.
func (s *Service) DropImports(task *eventloop.Task, deadline time.Duration) error {
	rows := s.newStore(task, deadline)
	head, err := rows.readHead()
	if head.Imports = (importSpans{}); err == nil {
		err = rows.writeHead(head)
	}
	return err
}
