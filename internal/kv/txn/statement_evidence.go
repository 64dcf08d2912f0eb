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

// ReadStatementWithEvidence is ReadStatement that also reads the evidence row of each entry.
func (c *Client) ReadStatementWithEvidence(query StatementQuery, deadline time.Duration, done func(StatementPage, error)) {
	if c.recordWindow.isFull(query.Identity) {
		done(StatementPage{}, errRecordWindowFull)
		return
	}
	c.ReadStatement(query, deadline, func(page StatementPage, err error) {
		if err != nil {
			done(page, err)
			return
		}
		query.Timestamp = page.Timestamp
		c.readStatementEvidence(query, page, 0, deadline, done)
	})
}

// readStatementEvidence extends page.Evidence, whose rows have byteCount bytes.
func (c *Client) readStatementEvidence(query StatementQuery, page StatementPage, byteCount int, deadline time.Duration, done func(StatementPage, error)) {
	remaining := page.Entries[len(page.Evidence):]
	if len(remaining) == 0 {
		done(page, nil)
		return
	}
	c.readEntryEvidence(query.Identity, remaining[:min(len(remaining), statementEvidenceBatchSize)], deadline, func(rows []Evidence, err error) {
		if errors.Is(err, ErrNotFound) { // The caller would take that error for a missing account.
			err = fmt.Errorf("account %q has an entry without evidence: %s", query.AccountID, err.Error())
		}
		if err != nil {
			done(StatementPage{}, err)
			return
		}
		for index, row := range rows {
			if byteCount += len(row.Value); byteCount > maxStatementEvidenceBytes {
				query.Limit = len(page.Evidence) + index
				shortened := buildStatementPage(query, page.Entries)
				shortened.Evidence = append(page.Evidence, rows[:index]...)
				done(shortened, nil)
				return
			}
		}
		page.Evidence = append(page.Evidence, rows...)
		c.readStatementEvidence(query, page, byteCount, deadline, done)
	})
}

func (c *Client) readEntryEvidence(identity string, entries []Entry, deadline time.Duration, done func([]Evidence, error)) {
	isWaiting := true
	c.recordWindow.acquire(identity, len(entries), func(release func(), err error) {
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
		gatherResults(len(entries), func(index int, done func(Evidence, error)) {
			c.ReadEvidence(entries[index].StartTimestamp, deadline, done)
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
