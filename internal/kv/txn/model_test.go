package txn

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// model is the serial execution of the committed requests, in commit timestamp order.
type model struct {
	accounts map[string]Account
	entries  map[string][]Entry
	evidence []Evidence
}

// buildModel fails the test if a commit was not allowed in the serial order. bodies holds, for each
// committed request, a call with its fingerprint.
func buildModel(t *testing.T, rows []RequestRow, bodies map[Digest]*testCall) *model {
	m := &model{accounts: map[string]Account{}, entries: map[string][]Entry{}}
	rows = slices.SortedFunc(slices.Values(rows), func(first, second RequestRow) int { return cmp.Compare(first.Timestamp, second.Timestamp) })
	for _, row := range rows {
		if row.Outcome != OutcomeCommitted {
			continue
		}
		body := bodies[row.Digest]
		m.evidence = append(m.evidence, Evidence{
			StartTimestamp: row.StartTimestamp, CommitTimestamp: row.Timestamp, Value: body.AppendEvidence(nil, row.StartTimestamp),
		})
		if put := body.Put; put != nil {
			require.NotContains(t, m.accounts, put.AccountID)
			m.accounts[put.AccountID] = Account{ID: put.AccountID, Exists: true, Guard: put.Guard, Minimum: put.Minimum, OpenTimestamp: row.Timestamp}
		}
		for _, add := range body.Adds {
			account := m.getAccount(add.AccountID, row.Timestamp)
			require.Zero(t, getExpectedReason(account, add), "row=%+v, account=%+v", row, account)
			m.entries[add.AccountID] = append(m.entries[add.AccountID], Entry{
				SequenceNumber: account.EntryCount + 1, StartTimestamp: row.StartTimestamp, CommitTimestamp: row.Timestamp,
				Amount: add.Amount, Balance: account.Balance + add.Amount,
			})
		}
	}
	return m
}

func getExpectedReason(account Account, add Add) Reason {
	switch balance := new(big.Int).Add(big.NewInt(account.Balance), big.NewInt(add.Amount)); {
	case !account.Exists:
		return ReasonAccountNotFound
	case account.Guard != add.Guard:
		return ReasonGuardMismatch
	case !balance.IsInt64() && (balance.Sign() > 0 || account.Minimum < 0):
		return ReasonOverflow
	case balance.Cmp(big.NewInt(account.Minimum)) < 0:
		return ReasonBelowMinimum
	default:
		return 0
	}
}

func (m *model) getAccount(accountID string, timestamp uint64) Account {
	account, exists := m.accounts[accountID]
	if !exists || account.OpenTimestamp > timestamp {
		return Account{ID: accountID}
	}
	for _, entry := range m.getEntries(accountID, 0, timestamp) {
		account.Balance, account.EntryCount = entry.Balance, entry.SequenceNumber
	}
	return account
}

func (m *model) getEntries(accountID string, low, high uint64) (entries []Entry) {
	for _, entry := range m.entries[accountID] {
		if low <= entry.CommitTimestamp && entry.CommitTimestamp <= high {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (m *model) getAllAccounts(timestamp uint64) (accounts []Account) {
	for accountID := range maps.Keys(m.accounts) {
		if account := m.getAccount(accountID, timestamp); account.Exists {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// getAllEntries returns the entries that committed in [low, high], in key order.
func (m *model) getAllEntries(low, high uint64) (entries []AccountEntry) {
	for _, accountID := range slices.SortedFunc(maps.Keys(m.entries), func(first, second string) int {
		return slices.Compare(buildAccountKey(first), buildAccountKey(second))
	}) {
		for _, entry := range slices.Backward(m.getEntries(accountID, low, high)) {
			entries = append(entries, AccountEntry{AccountID: accountID, Entry: entry})
		}
	}
	return entries
}

// getEvidence returns the records of query, in start timestamp order.
func (m *model) getEvidence(query EvidenceQuery, tailCount int) (records []Leaf) {
	for _, record := range m.evidence {
		if start := record.StartTimestamp; start%uint64(tailCount) == uint64(query.TailIndex) && query.MinTimestamp <= start && start <= query.MaxTimestamp {
			records = append(records, record.ComputeLeaf())
		}
	}
	slices.SortFunc(records, func(first, second Leaf) int { return cmp.Compare(first.StartTimestamp, second.StartTimestamp) })
	return records
}
