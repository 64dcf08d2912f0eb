package proofs

import (
	"errors"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// errCancelled ends a catch-up once another root is pending.
var errCancelled = errors.New("another state root has begun")

// selectSecondTree returns the Root whose rows are those of the tree that covers external IDs.
func (r Root) selectSecondTree() Root {
	r.coversExternalIDs = true
	return r
}

// listTreeRoots returns one Root for each tree of head.Pending. It omits the second tree if only that would have to read
// the whole ledger, as after an upgrade, which can take days.
func (s *store) listTreeRoots(head Head) ([]Root, error) {
	root := head.Pending
	if !root.IsRotated {
		return []Root{root}, nil
	}
	if root.RebuildTimestamp <= head.Newest.CutoffTimestamp {
		// A later root has replaced the rows if a recovery has set the head back.
		if _, missing, err := s.readSegments(head.Newest.selectSecondTree()); errors.Is(err, errLostRows) || len(missing) > 0 {
			return []Root{root}, nil
		} else if err != nil {
			return nil, err
		}
	}
	return []Root{root, root.selectSecondTree()}, nil
}

// startCatchUp computes the missing rows of the second tree of newest, so that the next root can have that tree. A pending root
// cancels it, and the catch-up for that root then continues from the stored pages.
func (s *Service) startCatchUp(newest Root) {
	if s.isCatchingUp || !newest.IsRotated || newest == s.caughtUpRoot {
		return
	}
	s.isCatchingUp = true
	eventloop.Spawn(s.options.Loop, func(task *eventloop.Task) {
		rows := s.newStore(task, 0)
		rows.isCancelled = func() bool { return s.head.Newest != newest || s.head.Pending.CutoffTimestamp != 0 }
		hash, err := s.buildTree(rows, newest.selectSecondTree())
		if s.isCatchingUp = false; hash != (tlog.Hash{}) {
			s.caughtUpRoot = newest
		} else if err != nil && !rows.isCancelled() {
			s.options.Logger.Warn("hashing the external IDs of earlier entries failed, and is repeated", "cutoff_timestamp", newest.CutoffTimestamp, "error", err)
		}
	})
}
