package txn

import "github.com/kalden/kalden/internal/base/prefetch"

// With thousands of transactions in flight, each has left the CPU cache by the time of its next step.

// PrefetchSelf implements prefetch.Target.
func (a *attempt) PrefetchSelf() { prefetch.ForWrite(a) }

// PrefetchReferences implements prefetch.Target.
func (a *attempt) PrefetchReferences() {
	prefetch.ForWrite(&a.transaction.Handler)
	prefetch.ForWrite(&a.transaction.Fingerprint)
	if a.state == stateStarting {
		for index := range min(len(a.secondaries), len(a.inlineSecondaries)) {
			a.secondaries[index].prefetchMutation()
		}
	}
}

// PrefetchSelf implements prefetch.Target.
func (s *secondary) PrefetchSelf() { prefetch.ForWrite(s) }

// PrefetchReferences implements prefetch.Target.
func (s *secondary) PrefetchReferences() {
	prefetch.ForWrite(&s.attempt.identity)
	prefetch.ForRead(s.key, 1)
	if s.state == secondaryPrewriting {
		prefetch.ForWrite(&s.attempt.pendingCount)
		prefetch.ForWrite(&s.attempt.final)
		s.prefetchMutation()
	}
}

func (s *secondary) prefetchMutation() {
	if add, isAdd := s.mutation.(*Add); isAdd {
		prefetch.ForWrite(add)
	}
}

// prefetchEvidenceRows returns attempts, after it has started to load what a result of their evidence rows uses.
func prefetchEvidenceRows(attempts []*attempt) []*attempt {
	for _, a := range attempts {
		prefetch.ForWrite(&a.pendingCount)
		prefetch.ForWrite(&a.secondaries)
		prefetch.ForWrite(&a.inlineSecondaries[0])
	}
	return attempts
}
