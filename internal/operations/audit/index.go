package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
)

// indexTable compares the search index with the log. It shares no code with the indexer.
//
// The index has only the present status of an account and the present version of a hold, so those that have changed
// since the snapshot are not compared. The table has a key for each of them, and one for each such row of the index.
// Without a scratchTable, nothing has changed.
//
// Totals are compared by interval of totalsInterval records, modulo 2^64: the log's sums are the difference of two rows.
type indexTable struct {
	scratchTable
	// isScanned is set once all rows have been visited. Otherwise the log implies no fact.
	isScanned bool
	// hasLaterHoldChange is set if a hold that may precede the snapshot has changed since.
	hasLaterHoldChange bool
	// totalsEnd is the first interval at whose end an earlier release has dropped the totals.
	totalsEnd uint64
	// listedPairs has the class and the currency of each row of the totals, once they have more rows than maxOwnTotalCount.
	listedPairs map[[2]string]bool
}

// totalsInterval is the number of records between two rows of totals, as search.proto states it.
const totalsInterval = 2048

// After the first maxOwnTotalCount pairs of a class and a currency, the totals have otherName in place of the class, or of both.
const maxOwnTotalCount, otherName = 1024, "*"

// The keys of an indexTable start with one of these. After listedPrefix, that of the change follows, a zero and the description.
const (
	changedPrefix = "c"
	listedPrefix  = "l"
)

func (f fact) describeIndexMismatch(weight int) string {
	const remedy = "; run `kalden search rebuild`"
	if f.kind == factIndexTotal {
		return fmt.Sprintf("search index: the log's %s differ from the stored totals by %+d%s", f.indexRow, weight, remedy)
	}
	return "search index: " + f.indexRow + map[bool]string{true: " is missing", false: " is not in the log"}[weight > 0] + remedy
}

func describeIndexRow(row *kaldenv1.IndexRow) string {
	timestamp := row.CommitTimestamp
	if isListedRow(row) {
		timestamp = 0
	}
	return fmt.Sprintf("the row %s with subject=%q account_id=%q record_id=%d version_id=%d record_count=%d commit_timestamp=%d",
		row.Kind, row.Subject, row.AccountId, row.RecordId, row.VersionId, row.RecordCount, timestamp)
}

func newIndexFact(row *kaldenv1.IndexRow) fact {
	return fact{kind: factIndexRow, indexRow: describeIndexRow(row)}
}

// isListedRow reports whether a later record can replace row.
func isListedRow(row *kaldenv1.IndexRow) bool {
	return row.Kind == kaldenv1.IndexRow_STATUS || row.Kind == kaldenv1.IndexRow_HOLD
}

// getChangeKey takes a row of a status or of a hold.
func getChangeKey(row *kaldenv1.IndexRow) []byte {
	return fmt.Appendf(nil, "%s%d %q", changedPrefix, row.RecordId, row.AccountId)
}

// totalKey selects the debits or the credits of a row of the trial balance.
type totalKey struct{ side, class, currency string }

func (k totalKey) newFact(interval uint64) fact {
	description := fmt.Sprintf("%s of class=%q currency=%q in the %d records from index %d", k.side, k.class, k.currency, totalsInterval, interval*totalsInterval)
	return fact{kind: factIndexTotal, indexRow: description, side: k.side, position: interval}
}

// reportUncheckedIndex takes the error that keeps the audit from comparing the index.
func (a *auditor) reportUncheckedIndex(report *Report, err error) {
	if report.IndexError, report.IndexRowCount = status.Convert(err).Message(), 0; status.Code(err) == codes.DataLoss {
		report.addProblem("%s", report.IndexError)
	} else if !a.AllowsUncheckedIndex {
		report.addProblem("the search index was not checked: %s. Repeat the audit once it has caught up, or pass --allow-unchecked-index", report.IndexError)
	}
}

// scanIndex leaves an index that cannot answer a page unchecked, and says so in report. The caller must then discard its facts.
func (a *auditor) scanIndex(ctx context.Context, report *Report, visit func(fact, int)) error {
	if a.index = (indexTable{scratchTable: a.index.scratchTable, totalsEnd: math.MaxUint64}); a.Search == nil {
		return nil
	}
	for request := (&kaldenv1.ScanIndexRequest{Timestamp: a.checkpoint.Timestamp}); ; {
		page, err := readPage(ctx, a, a.Search.ScanIndex, request)
		if err != nil {
			a.reportUncheckedIndex(report, err)
			return ctx.Err()
		}
		for _, row := range page.GetRows() {
			err = cmp.Or(err, a.index.addStoredRow(row, a.checkpoint, visit))
		}
		if err = cmp.Or(err, a.visitPage(ctx, len(page.GetRows()), func() { report.IndexRowCount += uint64(len(page.GetRows())) })); err != nil {
			return err
		}
		if request.PageToken = page.NextPageToken; len(request.PageToken) == 0 {
			if a.index.isScanned = true; a.index.totalsEnd != math.MaxUint64 {
				a.reportUncheckedIndex(report, errors.New("an earlier release has dropped some of its totals, which `kalden search rebuild` restores"))
			}
			return a.index.visitListedRows(visit)
		}
	}
}

func (t *indexTable) addStoredRow(row *kaldenv1.IndexRow, checkpoint evidence.Checkpoint, visit func(fact, int)) error {
	switch {
	case isListedRow(row):
		return t.Set(fmt.Appendf(nil, "%s%s\x00%s", listedPrefix, getChangeKey(row), describeIndexRow(row)), nil, pebble.NoSync)
	case row.CommitTimestamp > checkpoint.Timestamp:
		t.hasLaterHoldChange = t.hasLaterHoldChange || row.Kind == kaldenv1.IndexRow_HOLD_CHANGE && row.RecordId <= checkpoint.Timestamp
		return t.Set(getChangeKey(row), nil, pebble.NoSync)
	case row.Kind != kaldenv1.IndexRow_TOTALS:
		visit(newIndexFact(row), storedWeight)
	case row.RecordCount == 0:
		t.visitTotals(row, checkpoint.TreeSize/totalsInterval, storedWeight, visit)
	default:
		visit(newIndexFact(row), storedWeight)
		t.visitTotals(row, row.RecordCount/totalsInterval, expectedWeight, visit)
		t.visitTotals(row, row.RecordCount/totalsInterval-1, storedWeight, visit)
	}
	return nil
}

// visitTotals takes the rows newest first, so it knows totalsEnd before it adds a fact of that interval.
func (t *indexTable) visitTotals(row *kaldenv1.IndexRow, interval uint64, weight int, visit func(fact, int)) {
	if row.ExceedsLimit && len(row.Totals) == 0 {
		t.totalsEnd = min(t.totalsEnd, interval)
	}
	if interval >= t.totalsEnd {
		return
	}
	if t.listedPairs == nil && len(row.Totals) > maxOwnTotalCount {
		t.listedPairs = map[[2]string]bool{}
		for _, total := range row.Totals {
			t.listedPairs[[2]string{total.Class, total.Currency}] = true
		}
	}
	for _, total := range row.Totals {
		visit(totalKey{"debits", total.Class, total.Currency}.newFact(interval), weight*parseLowBits(total.Debits))
		visit(totalKey{"credits", total.Class, total.Currency}.newFact(interval), weight*parseLowBits(total.Credits))
	}
}

// findTotal returns the key of the row that has the postings of key. A pair has its own row from its first posting on, or never.
func (t *indexTable) findTotal(key totalKey) totalKey {
	if t.listedPairs != nil && !t.listedPairs[[2]string{key.class, key.currency}] {
		if key.class = otherName; !t.listedPairs[[2]string{key.class, key.currency}] && len(t.listedPairs) > 2*maxOwnTotalCount {
			key.currency = otherName
		}
	}
	return key
}

// parseLowBits returns the low 64 bits of a decimal number, or 0 for other text.
func parseLowBits(text string) int {
	number, isValid := new(big.Int).SetString(text, 10)
	if !isValid {
		return 0
	}
	return int(number.And(number, new(big.Int).SetUint64(math.MaxUint64)).Uint64())
}

func (t *indexTable) visitListedRows(visit func(fact, int)) error {
	rows, err := t.NewIter(&pebble.IterOptions{LowerBound: []byte(listedPrefix)})
	if err != nil {
		return err
	}
	for rows.First(); rows.Valid() && err == nil; rows.Next() {
		changeKey, description, _ := bytes.Cut(rows.Key()[len(listedPrefix):], []byte{0})
		err = t.visitUnlessChanged(changeKey, fact{kind: factIndexRow, indexRow: string(description)}, storedWeight, visit)
	}
	return errors.Join(err, rows.Close())
}

func (t *indexTable) hasChange(changeKey []byte) (bool, error) {
	if t.DB == nil {
		return false, nil
	}
	_, closer, err := t.Get(changeKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, closer.Close()
}

func (t *indexTable) visitUnlessChanged(changeKey []byte, visited fact, weight int, visit func(fact, int)) error {
	isChanged, err := t.hasChange(changeKey)
	if err == nil && !isChanged {
		visit(visited, weight)
	}
	return err
}

// expectStatus takes the status from the account, which termsTable compares with the log.
func (t *indexTable) expectStatus(account *kaldenv1.AuditAccount, visit func(fact, int)) error {
	if !t.isScanned || account.Status == kaldenv1.Account_OPEN {
		return nil
	}
	row := &kaldenv1.IndexRow{Kind: kaldenv1.IndexRow_STATUS, Subject: account.Status.String(), AccountId: account.Id}
	return t.visitUnlessChanged(getChangeKey(row), newIndexFact(row), expectedWeight, visit)
}

// indexedPage derives the facts of one page of the log.
type indexedPage struct {
	*indexTable
	visit                 func(fact, int)
	interval, recordCount uint64
	sums                  map[totalKey]int
}

func (t *indexTable) beginPage(page logreader.Page, visit func(fact, int)) *indexedPage {
	return &indexedPage{t, visit, page.StartIndex / totalsInterval, page.StartIndex, map[totalKey]int{}}
}

func getClass(accountID string) string {
	if class, _, hasClass := strings.Cut(accountID, ":"); hasClass {
		return class
	}
	return ""
}

func (p *indexedPage) expectRecord(leaf *evidence.Leaf) error {
	if !p.isScanned {
		return nil
	}
	expectRow := func(row *kaldenv1.IndexRow) {
		row.CommitTimestamp = leaf.CommitTimestamp
		p.visit(newIndexFact(row), expectedWeight)
	}
	for _, posting := range leaf.Transfer.Postings {
		p.sums[totalKey{"debits", getClass(posting.DebitAccountID), posting.Currency}] += int(posting.Amount)
		p.sums[totalKey{"credits", getClass(posting.CreditAccountID), posting.Currency}] += int(posting.Amount)
	}
	if p.recordCount++; p.recordCount%totalsInterval == 0 {
		expectRow(&kaldenv1.IndexRow{Kind: kaldenv1.IndexRow_TOTALS, RecordCount: p.recordCount})
		p.expectTotals()
		p.interval++
	}
	switch {
	case leaf.Transfer.ExternalID != "":
		expectRow(&kaldenv1.IndexRow{Kind: kaldenv1.IndexRow_EXTERNAL_ID, Subject: leaf.Transfer.ExternalID, RecordId: leaf.TransferID})
	case leaf.Opening.OwnerID != "":
		expectRow(&kaldenv1.IndexRow{Kind: kaldenv1.IndexRow_OWNER, Subject: leaf.Opening.OwnerID, AccountId: leaf.Opening.AccountID})
	case leaf.Update != nil && leaf.Update.Status != evidence.StatusUnchanged:
		expectRow(&kaldenv1.IndexRow{Kind: kaldenv1.IndexRow_STATUS_CHANGE, AccountId: leaf.Update.AccountID})
	case leaf.Hold != nil:
		return p.expectHold(leaf.Hold.DebitAccountID, leaf.TransferID, leaf.TransferID, 1)
	}
	change := leaf.GetHoldChange()
	if change == nil {
		return nil
	}
	accountID := getHeldAccountID(leaf)
	expectRow(&kaldenv1.IndexRow{Kind: kaldenv1.IndexRow_HOLD_CHANGE, Subject: accountID, RecordId: change.HoldID, VersionId: change.PreviousID})
	if err := p.expectHold(accountID, change.HoldID, change.PreviousID, -1); err != nil || change.Remaining == 0 {
		return err
	}
	return p.expectHold(accountID, change.HoldID, leaf.TransferID, 1)
}

// getHeldAccountID takes a record with a hold change.
func getHeldAccountID(leaf *evidence.Leaf) string {
	switch {
	case leaf.Release != nil:
		return leaf.Release.DebitAccountID
	case leaf.HoldUpdate != nil:
		return leaf.HoldUpdate.DebitAccountID
	default:
		return leaf.Transfer.Postings[0].DebitAccountID
	}
}

func newHoldRow(accountID string, holdID, versionID uint64) *kaldenv1.IndexRow {
	return &kaldenv1.IndexRow{Kind: kaldenv1.IndexRow_HOLD, Subject: accountID, RecordId: holdID, VersionId: versionID}
}

// expectHold has count 1 for the record that creates a version, and -1 for the one that replaces it.
func (p *indexedPage) expectHold(accountID string, holdID, versionID uint64, count int) error {
	row := newHoldRow(accountID, holdID, versionID)
	return p.visitUnlessChanged(getChangeKey(row), newIndexFact(row), count*expectedWeight, p.visit)
}

func (p *indexedPage) expectTotals() {
	for key, sum := range p.sums {
		if p.interval < p.totalsEnd {
			p.visit(p.findTotal(key).newFact(p.interval), expectedWeight*sum)
		}
	}
	clear(p.sums)
}
