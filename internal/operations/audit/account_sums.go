package audit

import (
	"context"
	"fmt"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// addEntries adds entryCount entries, whose amounts sum to amount, to the totals of an account.
func (s *factSums) addEntries(accountID string, entryCount uint64, amount int64) {
	s.addFact(fact{kind: factEntryCount, accountID: accountID}, int(entryCount))
	s.addFact(fact{kind: factEntrySum, accountID: accountID}, int(amount))
}

func (s *factSums) addTerms(accountID string, terms evidence.Terms, weight int) {
	if terms != defaultTerms {
		s.addFact(fact{kind: factTerms, accountID: accountID, terms: terms}, weight)
	}
}

// sumAccounts adds all stored accounts to sums.
func (a *auditor) sumAccounts(ctx context.Context, report *Report, sums *factSums) error {
	err := a.scanAccounts(ctx, a.listWholeScans(), report, func(stored fact, weight int) {
		if stored.kind == factBalance {
			sums.addEntries(stored.accountID, stored.position, stored.amount)
		} else {
			sums.addFact(stored, weight*storedWeight)
		}
	}, func(account *kaldenv1.AuditAccount) error {
		sums.addTerms(account.Id, convertTerms(account), 1)
		return nil
	})
	if err != nil {
		return fmt.Errorf("read accounts: %w", err)
	}
	return nil
}

// checkAccounts compares the opening, the terms, the balance, the held amount and the entry count of every account with the log.
func (a *incrementalAuditor) checkAccounts(ctx context.Context, report *Report) error {
	stored := &factSums{HashKey: a.Sums.HashKey}
	err := a.sumAccounts(ctx, report, stored)
	for segmentIndex := 0; segmentIndex < segmentCount && err == nil; segmentIndex++ {
		err = a.compareSegment(ctx, report, stored, sumAccounts, segmentIndex)
	}
	return err
}

var tableDescriptions = [sumTableCount]string{"the accounts", "the entries", "the request outcomes", "the closed holds and the reversals", "the open holds"}

// compareSegment names the account or the request if only one differs.
func (a *incrementalAuditor) compareSegment(ctx context.Context, report *Report, stored *factSums, table sumTable, segmentIndex int) (err error) {
	expectedSum, storedSum := a.Sums.Segments[table][segmentIndex], stored.Segments[table][segmentIndex]
	if expectedSum == storedSum || len(report.Problems) == maxProblemCount {
		return nil
	}
	location := ""
	switch position, isFound := findPosition(segmentIndex, expectedSum, storedSum); {
	case !isFound || table == sumCells || table == sumOpenHolds:
	case table == sumRequests:
		location = fmt.Sprintf(", at a request_digest that starts with %08x", position)
	default:
		err = scanSegments(ctx, a.auditor, a.listShareScans(segmentIndex, segmentIndex+1), a.Client.ScanAccounts, (*kaldenv1.ScanAccountsResponse).GetAccounts,
			func(_ int, account *kaldenv1.AuditAccount) {
				if computeAccountPosition(account.Id) == position {
					location += fmt.Sprintf(", at account %q", account.Id)
				}
			})
	}
	report.addProblem("%s in segment %d of %d are not those that the log implies%s; an audit without --incremental names the difference",
		tableDescriptions[table], segmentIndex, segmentCount, location)
	return err
}
