package txn

import (
	"bytes"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// ReadStoredRequests reads the row of each digest, concurrently. It yields a zero Request for one without a final outcome.
func (c *Reader) ReadStoredRequests(digests []Digest, deadline time.Duration, done func([]UncommittedRequest, error)) {
	gatherResults(len(digests), func(index int, done func(UncommittedRequest, error)) {
		c.readRequest(digests[index], deadline, func(answer reply) {
			row := UncommittedRequest{Digest: digests[index]}
			if answer.status == mvcc.StatusFinal {
				row.Request, answer.err = mvcc.DecodeRequest(bytes.Clone(answer.payload))
			}
			done(row, answer.err)
		})
	}, done)
}

// ReadCells is ReadCell for each ID, concurrently.
func (c *Reader) ReadCells(ids []keyspace.CellID, deadline time.Duration, done func([]CellRow, error)) {
	gatherResults(len(ids), func(index int, done func(CellRow, error)) { c.ReadCell(ids[index], deadline, done) }, done)
}
