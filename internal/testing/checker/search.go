package checker

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// maxSearchCallCount bounds the time of the check, which evaluates each call against the whole log.
const maxSearchCallCount = 1000

// SearchKind selects the request of a SearchCall, and the meaning of its Subject.
type SearchKind uint8

// Kinds of searches. The first two need Options.HasSearchFields.
const (
	// SearchOwner and SearchExternalID have an argument of FormatSubject.
	SearchOwner SearchKind = iota
	SearchExternalID
	// SearchStatus has an Account_Status, and SearchHolds an account.
	SearchStatus
	SearchHolds
	SearchTrialBalance
)

// SearchCall is one page of a search, or a trial balance.
type SearchCall struct {
	Call
	// RequestedTimestamp is that of a past trial balance, or that of the first page. It is otherwise zero.
	RequestedTimestamp, Timestamp uint64
	// Digest is the result of addDetails over the hashes of the page's items.
	Digest uint64
	// Held is the response's field of SearchHolds.
	Held                               int64
	Subject                            uint32
	PageSize, PrecedingCount, RowCount int32
	Kind                               SearchKind
	AllowsStale, HasNextPage           bool
}

func hashFields(fields ...any) uint64 { return xxhash.Sum64String(fmt.Sprintln(fields...)) }

func (t *Traffic) startSearch() {
	call := SearchCall{Kind: SearchStatus + SearchKind(t.random.IntN(3)), PageSize: 1 + t.random.Int32N(3), AllowsStale: t.drawChance(0.6)}
	if t.history.HasSearchFields {
		call.Kind = SearchKind(t.random.IntN(int(SearchTrialBalance) + 1))
	}
	switch call.Kind {
	case SearchOwner:
		call.Subject = t.random.Uint32N(SubjectCount)
	case SearchExternalID:
		call.Subject, call.PageSize = t.random.Uint32N(SubjectCount), 4*call.PageSize
	case SearchStatus:
		call.Subject = uint32(kaldenv1.Account_DEBITS_FROZEN) + t.random.Uint32N(3)
	case SearchHolds:
		call.Subject = firstCard + t.random.Uint32N(cardCount)
	case SearchTrialBalance:
		if t.drawChance(0.5) {
			call.RequestedTimestamp = t.drawCommit().CommitTimestamp - t.random.Uint64N(2)
		}
	}
	t.continueSearch(call, "")
}

func (t *Traffic) continueSearch(request SearchCall, pageToken string) {
	sendRequest(&t.recorder, 0, request.buildRequest(pageToken), func(call Call, response proto.Message) {
		row := request
		row.Call = call
		nextToken := row.setResponse(response)
		if t.history.SearchCalls.Append(row); row.HasNextPage && !t.isFinishing && t.drawChance(0.8) {
			request.RequestedTimestamp, request.PrecedingCount = row.Timestamp, row.PrecedingCount+row.RowCount
			t.scheduleCallback(t.drawDelay(2*time.Second), func() { t.continueSearch(request, nextToken) })
		}
	})
}

func (s *SearchCall) buildRequest(pageToken string) proto.Message {
	switch s.Kind {
	case SearchOwner:
		return &kaldenv1.ListAccountsRequest{OwnerId: FormatSubject(s.Subject), PageSize: s.PageSize, PageToken: pageToken, AllowStale: s.AllowsStale}
	case SearchExternalID:
		return &kaldenv1.ListTransfersRequest{ExternalId: FormatSubject(s.Subject), PageSize: s.PageSize, PageToken: pageToken, AllowStale: s.AllowsStale}
	case SearchStatus:
		return &kaldenv1.ListAccountsRequest{Status: kaldenv1.Account_Status(s.Subject), PageSize: s.PageSize, PageToken: pageToken, AllowStale: s.AllowsStale}
	case SearchHolds:
		return &kaldenv1.ListHoldsRequest{Id: formatAccountID(s.Subject), PageSize: s.PageSize, PageToken: pageToken, AllowStale: s.AllowsStale}
	default:
		return &kaldenv1.GetTrialBalanceRequest{Timestamp: s.RequestedTimestamp, AllowStale: s.AllowsStale}
	}
}

// setResponse accepts a nil message.
func (s *SearchCall) setResponse(message proto.Message) (nextToken string) {
	addRow := func(fields ...any) { s.Digest, s.RowCount = addDetails(s.Digest, hashFields(fields...)), s.RowCount+1 }
	switch response := message.(type) {
	case *kaldenv1.ListAccountsResponse:
		s.Timestamp, nextToken = response.Timestamp, response.NextPageToken
		for _, account := range response.Accounts {
			addRow(account.Id, account.Balance, Terms{Held: account.Held, OverdraftLimit: account.OverdraftLimit, Blocked: account.BlockedAmount, Status: account.Status})
		}
	case *kaldenv1.ListTransfersResponse:
		s.Timestamp, nextToken = response.Timestamp, response.NextPageToken
		for _, transfer := range response.Transfers {
			addRow(transfer.TransferId, transfer.CommitTimestamp, transfer.ExternalId, transfer.ReversedBy, hashAmounts(transfer.ReversedAmounts))
		}
	case *kaldenv1.ListHoldsResponse:
		s.Timestamp, s.Held, nextToken = response.Timestamp, response.Held, response.NextPageToken
		for _, hold := range response.Holds {
			addRow(hold.HoldId, Link{State: hold.State, Amount: hold.Amount, Captured: hold.CapturedAmount})
		}
	case *kaldenv1.TrialBalance:
		s.Timestamp = response.Timestamp
		for _, row := range response.Rows {
			addRow(row.Class, row.Currency, row.Balance, row.Debits, row.Credits)
		}
	}
	s.HasNextPage = nextToken != ""
	return nextToken
}
