package txn

import (
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// DerivedRow is a row outside transactions, of which only the highest version is kept.
type DerivedRow = mvcc.DerivedRow

// DerivedWrite is a DerivedRow with its name.
type DerivedWrite struct {
	Name []byte
	DerivedRow
}

// ReadDerivedRows reads rows in request order. A missing row is the zero value.
func (c *RowStore) ReadDerivedRows(names [][]byte, deadline time.Duration, done func([]DerivedRow, error)) {
	gatherResults(len(names), func(index int, done func(DerivedRow, error)) {
		key := keyspace.AppendDerivedKey(nil, names[index])
		c.sendOperation(protocol.KindRead, deadline, key, mvcc.AppendReadJournal(newOperationBuffer(key), key), func(answer reply) {
			if answer.status != mvcc.StatusOK {
				done(DerivedRow{}, answer.err)
				return
			}
			done(mvcc.DecodeDerivedRow(answer.payload))
		})
	}, done)
}

// PutDerivedRows stores each row unless it has that version or a higher one. After an error, any of them may be stored.
func (c *RowStore) PutDerivedRows(writes []DerivedWrite, deadline time.Duration, done func([]struct{}, error)) {
	gatherResults(len(writes), func(index int, done func(struct{}, error)) {
		key := keyspace.AppendDerivedKey(nil, writes[index].Name)
		operation := mvcc.AppendPutDerivedRow(nil, key, writes[index].DerivedRow)
		c.sendOperation(protocol.KindWrite, deadline, key, operation, func(answer reply) { done(struct{}{}, answer.err) })
	}, done)
}

// ReadStatements is ReadStatement for each query, concurrently.
func (c *Reader) ReadStatements(queries []StatementQuery, deadline time.Duration, done func([]StatementPage, error)) {
	gatherResults(len(queries), func(index int, done func(StatementPage, error)) { c.ReadStatement(queries[index], deadline, done) }, done)
}
