package txn

import (
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

func decodeJournalHead(answer reply) (JournalHead, error) {
	if answer.status != mvcc.StatusOK {
		return JournalHead{}, answer.err
	}
	head, _, err := mvcc.DecodeJournalHead(answer.payload)
	return head, err
}

// ReadJournalHead reads the head of a journal, which is the zero value before the first append.
func (c *RowStore) ReadJournalHead(journalID byte, deadline time.Duration, done func(JournalHead, error)) {
	key := keyspace.AppendJournalKey(nil, journalID)
	c.sendOperation(protocol.KindRead, deadline, key, mvcc.AppendReadJournal(nil, key), func(answer reply) {
		done(decodeJournalHead(answer))
	})
}

// ReadJournalItems reads items in request order. It fails with ErrNotFound if one is missing.
func (c *RowStore) ReadJournalItems(journalID byte, indexes []uint64, deadline time.Duration, done func([][]byte, error)) {
	gatherResults(len(indexes), func(index int, done func([]byte, error)) {
		key := keyspace.AppendDescending(keyspace.AppendJournalKey(nil, journalID), indexes[index])
		c.sendOperation(protocol.KindRead, deadline, key, mvcc.AppendReadJournal(newOperationBuffer(key), key), func(answer reply) {
			if answer.status == mvcc.StatusNotFound {
				answer.err = fmt.Errorf("item %d of journal %d: %w", indexes[index], journalID, ErrNotFound)
			}
			done(answer.payload, answer.err)
		})
	}, done)
}

// AppendJournal applies change atomically and yields the new head. After any error, including
// ErrJournalConflict, the change may have been applied: read the head again.
func (c *RowStore) AppendJournal(change JournalAppend, deadline time.Duration, done func(JournalHead, error)) {
	key := keyspace.AppendJournalKey(nil, change.JournalID)
	operation := mvcc.AppendJournalAppend(nil, key, c.options.Loop.GetRandom().Uint64(), change.ExpectedVersion, change.HeadValue, change.Items)
	c.sendOperation(protocol.KindWrite, deadline, key, operation, func(answer reply) {
		if answer.status == mvcc.StatusRejected {
			answer.err = fmt.Errorf("%w: journal=%d, expected version=%d", ErrJournalConflict, change.JournalID, change.ExpectedVersion)
		}
		done(decodeJournalHead(answer))
	})
}
