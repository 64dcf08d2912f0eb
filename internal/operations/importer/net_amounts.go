package importer

import (
	"slices"
	"strings"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// listSortedCounterparties does not depend on the order of the postings of body.
func listSortedCounterparties(body *evidence.Transfer, accountID string) []string {
	counterpartyIDs := body.ListCounterparties(accountID)
	slices.Sort(counterpartyIDs)
	return counterpartyIDs
}

// listComparedPostings returns the postings of transfer, followed by one for each nonzero net amount that is none of them.
// The other account of such a posting joins all counterparties, so it equals a row only if there is one.
func listComparedPostings(transfer *kaldenv1.ImportedTransfer) []*kaldenv1.Posting {
	postings := slices.Clip(transfer.Postings)
	if len(postings) == 1 {
		return postings
	}
	body := convertTransfer(transfer)
	entries, _ := body.ComputeEntries(nil) // addTransfer reports any error.
	for _, entry := range entries {
		net := evidence.Posting{
			DebitAccountID: strings.Join(listSortedCounterparties(body, entry.AccountID), "\n"), CreditAccountID: entry.AccountID, Amount: entry.Amount, Currency: entry.Currency,
		}
		if net.Amount < 0 {
			net.DebitAccountID, net.CreditAccountID, net.Amount = net.CreditAccountID, net.DebitAccountID, -net.Amount
		}
		if net.Amount != 0 && !slices.Contains(body.Postings, net) {
			postings = append(postings, &kaldenv1.Posting{DebitAccountId: net.DebitAccountID, CreditAccountId: net.CreditAccountID, Amount: net.Amount, Currency: net.Currency})
		}
	}
	return postings
}

// A transfer with more than maxPairedAccountCount of both net payers and net payees is a batch, whose pairs would be quadratic.
const maxPairedAccountCount = 8

// listAccountPairs returns the postings of transfer, followed by one without an amount for each other pair of a net payer and a net payee.
// Another export may omit the clearing account between those.
func listAccountPairs(transfer *kaldenv1.ImportedTransfer) []*kaldenv1.Posting {
	pairs := slices.Clip(transfer.Postings)
	if len(pairs) == 1 {
		return pairs
	}
	isPosted := map[[2]string]bool{}
	for _, posting := range pairs {
		isPosted[[2]string{posting.DebitAccountId, posting.CreditAccountId}] = true
	}
	entries, _ := convertTransfer(transfer).ComputeEntries(nil) // addTransfer reports any error.
	var payerIDs, payeeIDs []string
	for _, entry := range entries {
		if entry.Amount < 0 {
			payerIDs = append(payerIDs, entry.AccountID)
		} else if entry.Amount > 0 {
			payeeIDs = append(payeeIDs, entry.AccountID)
		}
	}
	if min(len(payerIDs), len(payeeIDs)) > maxPairedAccountCount {
		return pairs
	}
	for _, payerID := range payerIDs {
		for _, payeeID := range payeeIDs {
			if !isPosted[[2]string{payerID, payeeID}] {
				pairs = append(pairs, &kaldenv1.Posting{DebitAccountId: payerID, CreditAccountId: payeeID})
			}
		}
	}
	return pairs
}
