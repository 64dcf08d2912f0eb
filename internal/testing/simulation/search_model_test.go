package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// searchModel is the ledger after a prefix of the log. Its methods return the lines that searchClient expects of a search.
type searchModel struct {
	accounts  map[string]*modelAccount
	holds     map[uint64]*evidence.HoldState
	transfers []*evidence.Leaf
	// reversalIDs has the newest reversal of each transfer.
	reversalIDs map[uint64]uint64
}

type modelAccount struct {
	ownerID string
	status  kaldenv1.Account_Status
	balance int64
}

func newSearchModel() *searchModel {
	return &searchModel{accounts: map[string]*modelAccount{}, holds: map[uint64]*evidence.HoldState{}, reversalIDs: map[uint64]uint64{}}
}

func (m *searchModel) applyLeaf(leaf *evidence.Leaf) error {
	switch {
	case leaf.Type == evidence.TypeOpening:
		m.accounts[leaf.Opening.AccountID] = &modelAccount{ownerID: leaf.Opening.OwnerID, status: kaldenv1.Account_OPEN}
	case leaf.Type == evidence.TypeAccountUpdate && leaf.Update.Status != evidence.StatusUnchanged:
		m.accounts[leaf.Update.AccountID].status = kaldenv1.Account_Status(leaf.Update.Status)
	case leaf.Type == evidence.TypeHold:
		m.holds[leaf.TransferID] = evidence.NewHoldState(&leaf.Record)
	case leaf.Type == evidence.TypeTransfer:
		m.transfers, m.reversalIDs[leaf.Transfer.Reverses] = append(m.transfers, leaf), leaf.TransferID
		for _, posting := range leaf.Transfer.Postings {
			m.accounts[posting.DebitAccountID].balance -= posting.Amount
			m.accounts[posting.CreditAccountID].balance += posting.Amount
		}
	}
	if change := leaf.GetHoldChange(); change != nil {
		return m.holds[change.HoldID].ApplyRecord(&leaf.Record)
	}
	return nil
}

func (m *searchModel) listAccounts(request *kaldenv1.ListAccountsRequest) (lines []string) {
	for _, accountID := range slices.Sorted(maps.Keys(m.accounts)) {
		if account := m.accounts[accountID]; account.status == request.Status || request.Status == 0 && account.ownerID == request.OwnerId {
			lines = append(lines, fmt.Sprintln(accountID, account.status, account.balance))
		}
	}
	return lines
}

func (m *searchModel) listTransfers(externalID string) (lines []string) {
	for _, leaf := range m.transfers {
		if leaf.Transfer.ExternalID == externalID {
			lines = append(lines, fmt.Sprintln(leaf.TransferID, leaf.CommitTimestamp, externalID, m.reversalIDs[leaf.TransferID]))
		}
	}
	return lines
}

// listHolds ends with the held amount.
func (m *searchModel) listHolds(accountID string) (lines []string) {
	var held int64
	for _, holdID := range slices.Sorted(maps.Keys(m.holds)) {
		if hold := m.holds[holdID]; hold.DebitAccountID == accountID && hold.Remaining > 0 {
			lines, held = append(lines, fmt.Sprintln(holdID, kaldenv1.Hold_PENDING, hold.Amount, hold.Captured)), held+hold.Remaining
		}
	}
	return append(lines, fmt.Sprintln(held))
}

func (m *searchModel) listTotals() (lines []string) {
	sums := map[[2]string]*[2]big.Int{}
	for _, leaf := range m.transfers {
		for _, posting := range leaf.Transfer.Postings {
			for side, accountID := range []string{posting.DebitAccountID, posting.CreditAccountID} {
				key := [2]string{accountID[:max(strings.Index(accountID, ":"), 0)], posting.Currency}
				sums[key] = cmp.Or(sums[key], new([2]big.Int))
				sums[key][side].Add(&sums[key][side], big.NewInt(posting.Amount))
			}
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(sums), func(left, right [2]string) int { return slices.Compare(left[:], right[:]) }) {
		debits, credits := &sums[key][0], &sums[key][1]
		lines = append(lines, fmt.Sprintln(key[0], key[1], new(big.Int).Sub(credits, debits), debits, credits))
	}
	return lines
}
