package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// appendEntry commits a transfer on alice and appends the entry that it must produce.
func (f *fixture) appendEntry(entries []*kaldenv1.Entry) []*kaldenv1.Entry {
	entry := &kaldenv1.Entry{SequenceNumber: uint64(len(entries) + 1), Amount: 5, CounterpartyAccountIds: []string{"bank"}}
	var result *kaldenv1.TransferResult
	if len(entries)%2 == 0 {
		result = f.commitTransfer("bank", "alice", 5)
	} else {
		result, entry.Amount, entry.CounterpartyAccountIds[0] = f.commitTransfer("alice", "bob", 2), -2, "bob"
	}
	entry.CommitTime = result.CommitTime
	entry.TransferId, entry.CommitTimestamp, entry.Balance = result.TransferId, result.CommitTimestamp, entry.Amount
	if len(entries) > 0 {
		entry.Balance += entries[len(entries)-1].Balance
	}
	return append(entries, entry)
}

func TestStatementPagesFormOneSnapshot(t *testing.T) {
	f := newFixture(t)
	var entries []*kaldenv1.Entry
	for range 12 {
		entries = f.appendEntry(entries)
	}
	third, eighth := entries[2].CommitTimestamp, entries[7].CommitTimestamp
	for _, bounds := range [][2]uint64{{0, 0}, {third, eighth}, {third + 1, eighth - 1}, {third, third}, {third, math.MaxUint64}, {0, 1}, {math.MaxUint64, 0}} {
		for _, pageSize := range []int32{3, 4, ledger.MaxPageSize} {
			for _, isDescending := range []bool{false, true} {
				expected := slices.DeleteFunc(slices.Clone(entries), func(entry *kaldenv1.Entry) bool {
					return entry.CommitTimestamp < bounds[0] || bounds[1] != 0 && entry.CommitTimestamp > bounds[1]
				})
				if isDescending {
					slices.Reverse(expected)
				}
				request := &kaldenv1.ListEntriesRequest{Id: "alice", PageSize: pageSize, Descending: isDescending, MinTimestamp: bounds[0], MaxTimestamp: bounds[1]}
				page := f.listEntries(request)
				snapshot := page.Timestamp
				entries = f.appendEntry(entries) // Later pages must not show it.
				for {
					count := min(len(expected), int(pageSize))
					requireEqualMessages(t, &kaldenv1.ListEntriesResponse{Entries: expected[:count], NextPageToken: page.NextPageToken, Timestamp: snapshot}, page)
					expected = expected[count:]
					require.Equal(t, len(expected) == 0, page.NextPageToken == "", "request: %v", request)
					if len(expected) == 0 {
						break
					}
					request.PageToken = page.NextPageToken
					page = f.listEntries(request)
				}
			}
		}
	}
}

func TestStatementDefaultsAndUnknownAccount(t *testing.T) {
	f := newFixture(t)
	page := f.listEntries(&kaldenv1.ListEntriesRequest{Id: "alice"})
	require.Empty(t, page.Entries)
	require.Empty(t, page.NextPageToken)
	requireError(f, ledger.NewListEntriesCall(&kaldenv1.ListEntriesRequest{Id: "carol"}), codes.NotFound, `"carol"`)

	for range 103 {
		f.commitTransfer("bank", "alice", 1)
	}
	page = f.listEntries(&kaldenv1.ListEntriesRequest{Id: "alice"})
	require.Len(t, page.Entries, 100)
	page = f.listEntries(&kaldenv1.ListEntriesRequest{Id: "alice", PageToken: page.NextPageToken, PageSize: 2})
	require.Len(t, page.Entries, 2, "page_size may change between pages")
	require.EqualValues(t, 101, page.Entries[0].SequenceNumber)
}

func TestAlteredOrForeignPageTokenIsRejected(t *testing.T) {
	f := newFixture(t)
	f.commitTransfer("bank", "alice", 1)
	f.commitTransfer("bank", "alice", 1)
	token := f.listEntries(&kaldenv1.ListEntriesRequest{Id: "alice", PageSize: 1}).NextPageToken
	requests := []*kaldenv1.ListEntriesRequest{
		{Id: "bank", PageToken: token},
		{Id: "alice", PageToken: token, Descending: true},
		{Id: "alice", PageToken: token, MinTimestamp: 1},
		{Id: "alice", PageToken: token, MaxTimestamp: math.MaxUint64},
		{Id: "alice", PageToken: token, From: "2020-01-01"},
		{Id: "alice", PageToken: token + "A"},
		{Id: "alice", PageToken: token[1:]},
	}
	for index := range len(token) {
		for _, character := range []byte("AB!\n") {
			if token[index] != character {
				requests = append(requests, &kaldenv1.ListEntriesRequest{Id: "alice", PageToken: token[:index] + string(character) + token[index+1:]})
			}
		}
	}
	for _, request := range requests {
		requireError(f, ledger.NewListEntriesCall(request), codes.InvalidArgument, "page_token=")
	}
	require.Len(t, f.listEntries(&kaldenv1.ListEntriesRequest{Id: "alice", PageToken: token}).Entries, 1)
}

func TestEntryShowsOnlyItsOwnCounterparties(t *testing.T) {
	f := newFixture(t)
	request := newTransfer("payroll", newPosting("bank", "alice", 3, "EUR"), newPosting("bank", "bob", 2, "EUR"), newPosting("alice", "bank", 1, "EUR"))
	request.Reference, request.ValueDate = "Gehalt März", "2027-03-31"
	result := f.postTransfer(request, kaldenv1.Outcome_COMMITTED)
	for accountID, expected := range map[string][]string{"bank": {"alice", "bob"}, "alice": {"bank"}, "bob": {"bank"}} {
		entry := f.listEntries(&kaldenv1.ListEntriesRequest{Id: accountID, From: result.CommitTime, To: result.CommitTime[:10]}).Entries[0]
		require.Equal(t, []any{expected, "Gehalt März", "2027-03-31"}, []any{entry.CounterpartyAccountIds, entry.Reference, entry.ValueDate})
	}
	requireEqualMessages(t, &kaldenv1.Entry{SequenceNumber: 1, TransferId: result.TransferId, CommitTimestamp: result.CommitTimestamp, Amount: 2, Balance: 2},
		f.listEntries(&kaldenv1.ListEntriesRequest{Id: "bob", AmountsOnly: true}).Entries[0])
	require.Empty(t, f.listEntries(&kaldenv1.ListEntriesRequest{Id: "bob", To: "1999-12-31"}).Entries)
	require.Empty(t, f.listEntries(&kaldenv1.ListEntriesRequest{Id: "bob", From: "9999-12-31"}).Entries)
}

func TestLargeRecordsShortenAPage(t *testing.T) {
	f := newFixture(t)
	debit, credit := f.openAccount(strings.Repeat("d", 64), "EUR", true), f.openAccount(strings.Repeat("c", 64), "EUR", false)
	const transferCount = 100
	for index := range transferCount {
		postings := slices.Repeat([]*kaldenv1.Posting{newPosting(debit.Id, credit.Id, 1, "EUR")}, ledger.MaxPostingCount)
		if request := newTransfer(fmt.Sprint(index), postings...); index%20 == 0 {
			f.postTransfer(request, kaldenv1.Outcome_COMMITTED)
		} else {
			f.commitWithoutDetails(request)
		}
	}
	for _, isDescending := range []bool{false, true} {
		request := &kaldenv1.ListEntriesRequest{Id: credit.Id, Descending: isDescending}
		first := f.listEntries(request)
		require.Less(t, len(first.Entries), transferCount)
		request.PageToken = first.NextPageToken
		entries := append(first.Entries, f.listEntries(request).Entries...)
		if isDescending {
			slices.Reverse(entries)
		}
		require.Len(t, entries, transferCount)
		for index, entry := range entries {
			require.Equal(t, []any{uint64(index + 1), []string{debit.Id}}, []any{entry.SequenceNumber, entry.CounterpartyAccountIds})
		}
	}
}
