package checker

import (
	"time"
)

// maxCheckpointCallCount keeps the signature checks of checkpoints and receipts, which run under
// the mutex, from limiting the rate of a long run: beyond it their frequency decreases.
const maxCheckpointCallCount = 100

// StartRead starts one read. Call it only after Prepare has succeeded.
func (t *Traffic) StartRead() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.options.SearchRate > 0 && t.history.SearchCalls.Length < maxSearchCallCount && t.drawChance(t.options.SearchRate) {
		t.startSearch()
	}
	switch choice := t.random.IntN(100); {
	case choice < 6 && t.feed.readCount < maxFeedReadCount:
		t.startFeedRead()
	case choice < 45:
		t.readAccount(t.drawReadAccount(), t.drawTimestamp(), ignoreCall)
	case choice < 70:
		t.readBalances(t.drawReadAccounts(), t.drawTimestamp(), ignoreCall)
	case choice < 80:
		t.startStatement()
	case choice < 88:
		t.callKey(MethodLookup, t.history.Keys.Length-1-t.random.Uint32N(min(t.history.Keys.Length, recentCount)), 0, t.observeResult)
	case choice < 96 || t.random.Uint32N(t.history.CheckpointCalls.Length+1) > maxCheckpointCallCount:
		// The neighbors of a transfer ID are other transfers, failed attempts or commit timestamps.
		t.readEvidence(t.drawCommit().TransferID+uint64(t.random.IntN(5)/4), ignoreCall)
	case choice < 99:
		t.readCheckpoint(t.drawChance(0.2), ignoreCall)
	default:
		t.readReceipt(t.drawCommit().TransferID)
	}
}

// readOwnWrite reads the effects of a transfer that has just been acknowledged.
func (t *Traffic) readOwnWrite(call KeyCall) {
	body := t.history.Keys.GetRow(call.Key).Bodies[call.BodyIndex]
	if body.OperationNumber != 0 {
		t.readAccount(firstCard+t.random.Uint32N(cardCount), 0, ignoreCall)
		return
	}
	posting := *t.history.Postings.GetRow(body.FirstPosting)
	switch t.random.IntN(4) {
	case 0:
		t.readEvidence(call.TransferID, ignoreCall)
	case 1:
		t.callKey(MethodLookup, call.Key, 0, t.observeResult)
	default:
		t.readBalances([]uint32{posting.Debit, posting.Credit}, 0, ignoreCall)
	}
}

func (t *Traffic) drawCommit() KeyCall {
	if t.drawChance(0.7) {
		return t.recentCommits[t.random.IntN(len(t.recentCommits))]
	}
	return t.pastCommits[t.random.IntN(len(t.pastCommits))]
}

// drawTimestamp returns zero for the present, a timestamp next to a commit, or one that may be future.
func (t *Traffic) drawTimestamp() uint64 {
	switch choice := t.random.IntN(100); {
	case choice < 75:
		return 0
	case choice < 92:
		return t.drawCommit().CommitTimestamp - t.random.Uint64N(2)
	case choice < 99:
		return t.newestTimestamp + uint64(t.drawDelay(time.Second))
	default:
		return t.newestTimestamp + uint64(1000*time.Hour)
	}
}

func (t *Traffic) drawReadAccount() uint32 {
	switch {
	case t.drawChance(t.options.OperationRate):
		return firstCard + t.random.Uint32N(cardCount)
	case t.drawChance(0.02 + t.options.ContentionRate):
		return t.random.Uint32N(firstOrdinary)
	case t.drawChance(0.02):
		return t.drawLateAccount()
	}
	return firstOrdinary + t.random.Uint32N(uint32(t.options.AccountCount))
}

// drawReadAccounts sometimes returns all contended accounts, whose total is constant.
func (t *Traffic) drawReadAccounts() (accounts []uint32) {
	if t.drawChance(t.options.ContentionRate) {
		for offset := range uint32(contendedCount) {
			accounts = append(accounts, firstContended+offset)
		}
	}
	for range 1 + t.random.IntN(4) {
		accounts = append(accounts, t.drawReadAccount())
	}
	return accounts
}

func (t *Traffic) startStatement() {
	cursor := statementCursor{StatementCall: StatementCall{Account: t.drawReadAccount(), IsDescending: t.drawChance(0.7)}}
	if t.drawChance(0.3) {
		cursor.MinTimestamp = t.drawCommit().CommitTimestamp
	}
	if t.drawChance(0.3) {
		cursor.MaxTimestamp = max(cursor.MinTimestamp, t.drawTimestamp())
	}
	t.continueStatement(cursor)
}

func (t *Traffic) continueStatement(cursor statementCursor) {
	cursor.PageSize = uint16(1 + t.random.IntN(20))
	t.readPage(cursor, func(page StatementCall, next statementCursor) {
		if page.HasNextPage && t.drawChance(0.4) {
			t.scheduleCallback(t.drawDelay(200*time.Millisecond), func() { t.continueStatement(next) })
		}
	})
}
