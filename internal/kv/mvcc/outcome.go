package mvcc

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// A range counts as missing the cache from a miss until hitsPerMiss hits have followed for each miss, up to maxMissScore.
const (
	hitsPerMiss  = 64
	maxMissScore = 64 * hitsPerMiss
)

// An account range sends outcomes unasked for cellOutcomeOperationCount operations after a prewrite of a cell.
const cellOutcomeOperationCount = 256

// storageReads holds what lets followers apply operations without the leader's reads from storage.
// The outcome of an operation on a request row or a cell is its status. That of an account's prewrite is the
// account's state, unless the account has locks and so is in memory on every replica.
type storageReads struct {
	// outcome belongs to the current call of recordOutcome or followOutcome. isRecording means that the former includes accounts.
	outcome       []byte
	isRecording   bool
	outcomeBuffer []byte
	missScore     int
	// cellOutcomeEndCount is the value of loadSampler.operationCount at which that ends.
	cellOutcomeEndCount uint64
}

func (s *storageReads) recordLookup(isHit bool) {
	if isHit {
		s.missScore = max(s.missScore-1, 0)
	} else {
		s.missScore = min(s.missScore+hitsPerMiss, maxMissScore)
	}
}

// IsMissingCache implements multiraft.StorageReader.
func (m *Machine) IsMissingCache() bool { return m.missScore > 0 }

// ReadAhead implements multiraft.StorageReader.
func (m *Machine) ReadAhead(batches [][]byte) { m.table.readAhead(batches) }

// UsesOutcomes implements multiraft.BatchMachine.
func (m *Machine) UsesOutcomes() bool {
	return m.tableID == keyspace.TableRequest || m.load.operationCount < m.cellOutcomeEndCount
}

// recordOutcome is executeWrite that also appends the length-prefixed outcome.
func (m *Machine) recordOutcome(w *write, includesAccounts bool, result, outcomes []byte) (extendedResult, extendedOutcomes []byte) {
	m.isRecording, m.outcome = includesAccounts, m.outcomeBuffer[:0]
	if extendedResult = m.executeWrite(w, result); m.isExclusiveKey(w.key) {
		m.outcome = append(m.outcome, extendedResult[len(result)])
	}
	m.isRecording, m.outcomeBuffer, m.outcome = false, m.outcome, nil
	return extendedResult, codec.AppendBytes(outcomes, m.outcomeBuffer)
}

// followOutcome has the effect of executeWrite. A primary prewrite that succeeded on the leader
// needs no lookup of its row, which is the only read from storage that a transfer always makes.
func (m *Machine) followOutcome(w *write, outcome []byte) {
	m.outcome, m.isKnownToSucceed = outcome, m.isExclusiveKey(w.key) && len(outcome) > 0 && Status(outcome[0]) == StatusOK
	m.ignoredResult = m.executeWrite(w, m.ignoredResult[:0])
	m.outcome, m.isKnownToSucceed = nil, false
}
