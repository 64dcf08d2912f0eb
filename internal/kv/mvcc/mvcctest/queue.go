package mvcctest

import (
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
)

// queuedWrite is a write that a leader has accepted and not applied.
type queuedWrite struct {
	key, operation []byte
	sequence       uint64
	// host is the one that accepted the write. Reopen and Split replace it, which ends its term.
	host *host
	done func(result []byte, position protocol.QueuePosition)
}

// Enqueue shows a write to the state machine of key. apply applies it, after the earlier writes of its
// range. A write that has outlived its state machine is applied without a position.
func (s *Store) Enqueue(key, operation []byte, done func(result []byte, position protocol.QueuePosition)) (position protocol.QueuePosition, apply func()) {
	s.lastSequence++
	added := queuedWrite{key: key, operation: operation, sequence: s.lastSequence, host: s.hosts[s.findIndex(key)], done: done}
	s.queue = append(s.queue, added)
	s.GetMachine(key).ObserveQueued(operation, added.sequence)
	return protocol.QueuePosition{Sequence: added.sequence}, func() {
		s.queue = slices.DeleteFunc(s.queue, func(write queuedWrite) bool {
			isDue := write.sequence <= added.sequence && s.findIndex(write.key) == s.findIndex(key)
			if isDue {
				s.applyQueued(write)
			}
			return isDue
		})
	}
}

func (s *Store) applyQueued(write queuedWrite) {
	var position protocol.QueuePosition
	if write.host == s.hosts[s.findIndex(write.key)] {
		position.Sequence = write.sequence
	}
	s.GetMachine(write.key).BeginApplying(position.Sequence)
	result := s.Apply(write.key, write.operation)
	s.GetMachine(write.key).ReleaseQueued(position.Sequence)
	write.done(result, position)
}
