package txn

import (
	"errors"
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// statementEvidenceBatchSize bounds the rows in flight for one page, each of which can have 20 KB.
	statementEvidenceBatchSize = 256
	// maxStatementEvidenceBytes ends a page early. It exceeds 1,000 records with one posting.
	maxStatementEvidenceBytes = 3 << 19
)

// ReadStatementWithEvidence is ReadStatement that also reads the evidence row of each entry without Details.
func (c *Reader) ReadStatementWithEvidence(query StatementQuery, deadline time.Duration, done func(StatementPage, error)) {
	if !query.IncludesDetails && c.recordWindow.isFull(query.Identity) {
		done(StatementPage{}, errRecordWindowFull)
		return
	}
	c.ReadStatement(query, deadline, func(page StatementPage, err error) {
		var entryIndexes []int
		for index := range page.Entries {
			if len(page.Entries[index].Details) == 0 {
				entryIndexes = append(entryIndexes, index)
			}
		}
		if err != nil || len(entryIndexes) == 0 {
			done(page, err)
			return
		}
		c.readStatementEvidence(query, page, entryIndexes, 0, deadline, done)
	})
}

// readStatementEvidence adds the rows of the entries at entryIndexes to a page whose rows have byteCount bytes.
func (c *Reader) readStatementEvidence(query StatementQuery, page StatementPage, entryIndexes []int, byteCount int, deadline time.Duration, done func(StatementPage, error)) {
	if len(entryIndexes) == 0 {
		done(page, nil)
		return
	}
	transferIDs := make([]uint64, min(len(entryIndexes), statementEvidenceBatchSize))
	for index := range transferIDs {
		transferIDs[index] = page.Entries[entryIndexes[index]].StartTimestamp
	}
	c.readEntryEvidence(query.Identity, transferIDs, deadline, func(rows []Evidence, err error) {
		if errors.Is(err, ErrNotFound) { // The caller would take that error for a missing account.
			err = fmt.Errorf("account %q has an entry without evidence: %s", query.AccountID, err.Error())
		}
		if err != nil {
			done(StatementPage{}, err)
			return
		}
		for index, row := range rows {
			if byteCount += len(row.Value); byteCount > maxStatementEvidenceBytes {
				query.Timestamp, query.Limit = page.Timestamp, entryIndexes[index]
				shortened := buildStatementPage(query, page.Entries)
				shortened.Evidence = append(page.Evidence, rows[:index]...)
				done(shortened, nil)
				return
			}
		}
		page.Evidence = append(page.Evidence, rows...)
		c.readStatementEvidence(query, page, entryIndexes[len(rows):], byteCount, deadline, done)
	})
}

func (c *Reader) readEntryEvidence(identity string, transferIDs []uint64, deadline time.Duration, done func([]Evidence, error)) {
	isWaiting := true
	c.recordWindow.acquire(identity, len(transferIDs), func(release func(), err error) {
		if !isWaiting {
			if err == nil {
				release()
			}
			return
		}
		if isWaiting = false; err != nil {
			done(nil, err)
			return
		}
		gatherResults(len(transferIDs), func(index int, done func(Evidence, error)) {
			c.ReadEvidence(transferIDs[index], deadline, done)
		}, func(rows []Evidence, err error) {
			release()
			done(rows, err)
		})
	})
	if timeout := deadline - c.options.Loop.Now(); isWaiting && timeout < c.options.Timing.Apply(maxRecordWaitDuration+recordHoldDuration) {
		c.options.Loop.After(max(timeout, 0), func() {
			if isWaiting {
				isWaiting = false
				done(nil, protocol.ErrDeadlineExceeded)
			}
		})
	}
}
