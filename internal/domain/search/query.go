package search

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// Query is a validated call whose response has type R.
type Query[R any] struct {
	// Timestamp and AllowsStale are the arguments of Service.WaitForHead, whose result Execute takes.
	Timestamp   uint64
	AllowsStale bool
	Execute     func(s *Service, task *eventloop.Task, head Head, deadline time.Duration) (R, error)
}

// maxTransferPageSize keeps a page of the largest transfers within one message.
const maxTransferPageSize = 100

type listRequest interface {
	GetPageSize() int32
	GetPageToken() string
	GetAllowStale() bool
}

// encodeToken needs no secret: a token selects only what its holder may read.
func (q *listQuery) encodeToken(lastMember string) string {
	if lastMember == "" {
		return ""
	}
	token := codec.AppendBytes(codec.AppendUint64(nil, q.timestamp), lastMember)
	checksum := sha256.Sum256(slices.Concat(token, q.prefix))
	return base64.RawURLEncoding.EncodeToString(append(token, checksum[:8]...))
}

func newListQuery[R any](request listRequest, list listQuery, maxPageSize int, readPage func(_ ledger.SnapshotReader, candidates []mvcc.Row, nextToken string) (R, error)) (Query[R], error) {
	if list.pageSize = cmp.Or(int(request.GetPageSize()), ledger.DefaultPageSize); list.pageSize < 0 || list.pageSize > maxPageSize {
		return Query[R]{}, status.Errorf(codes.InvalidArgument, "page_size=%d must be 1 to %d, or 0 for %d", list.pageSize, maxPageSize, ledger.DefaultPageSize)
	}
	if token := request.GetPageToken(); token != "" {
		decoded, err := base64.RawURLEncoding.DecodeString(token)
		reader := codec.NewReader(decoded)
		if list.timestamp, list.afterMember = reader.ReadUint64(), string(reader.ReadBytes()); err != nil || list.encodeToken(list.afterMember) != token || list.afterMember >= "\xff" {
			return Query[R]{}, status.Errorf(codes.InvalidArgument, "page_token=%.160q was not issued for this search", token)
		}
	}
	return Query[R]{list.timestamp, request.GetAllowStale(), func(s *Service, task *eventloop.Task, head Head, deadline time.Duration) (response R, _ error) {
		attempt := list
		attempt.timestamp = cmp.Or(list.timestamp, head.Timestamp)
		candidates, lastMember, err := s.newStore(task, deadline).listCandidates(head, &attempt)
		if err != nil {
			return response, err
		}
		return readPage(ledger.SnapshotReader{Task: task, Transactions: s.options.Transactions, Timestamp: attempt.timestamp, Deadline: deadline}, candidates, attempt.encodeToken(lastMember))
	}}, nil
}

// NewAccountsQuery prepares ListAccounts.
func NewAccountsQuery(request *kaldenv1.ListAccountsRequest) (query Query[*kaldenv1.ListAccountsResponse], err error) {
	list := listQuery{prefix: getListPrefix(kindOwner, request.OwnerId)}
	switch {
	case (request.OwnerId == "") == (request.Status == 0):
		err = status.Errorf(codes.InvalidArgument, "give exactly one of owner_id=%.80q and status=%s", request.OwnerId, request.Status)
	case request.OwnerId != "":
		err = ledger.ValidateAccountID("owner_id", request.OwnerId)
	case request.Status <= kaldenv1.Account_OPEN || request.Status > kaldenv1.Account_CLOSED:
		err = status.Errorf(codes.InvalidArgument, "status=%s must be DEBITS_FROZEN, FROZEN or CLOSED", request.Status)
	default:
		list = listQuery{prefix: getListPrefix(kindStatus, request.Status.String()), undoPrefix: getListPrefix(kindStatusChanges, "")}
	}
	if err != nil {
		return query, err
	}
	return newListQuery(request, list, ledger.MaxPageSize, func(reader ledger.SnapshotReader, candidates []mvcc.Row, nextToken string) (*kaldenv1.ListAccountsResponse, error) {
		var accountIDs []string
		for _, candidate := range candidates {
			accountIDs = append(accountIDs, string(candidate.Key))
		}
		accounts, err := reader.ReadAccounts(accountIDs)
		accounts = slices.DeleteFunc(accounts, func(account *kaldenv1.Account) bool { return request.Status != 0 && account.Status != request.Status })
		return &kaldenv1.ListAccountsResponse{Accounts: accounts, NextPageToken: nextToken, Timestamp: reader.Timestamp}, err
	})
}

// NewTransfersQuery prepares ListTransfers.
func NewTransfersQuery(request *kaldenv1.ListTransfersRequest) (query Query[*kaldenv1.ListTransfersResponse], _ error) {
	if err := ledger.ValidateExternalID(request.ExternalId); err != nil || request.ExternalId == "" {
		return query, cmp.Or(err, status.Error(codes.InvalidArgument, `external_id="" must not be empty`))
	}
	list := listQuery{prefix: getListPrefix(kindExternalID, request.ExternalId)}
	return newListQuery(request, list, maxTransferPageSize, func(reader ledger.SnapshotReader, candidates []mvcc.Row, nextToken string) (*kaldenv1.ListTransfersResponse, error) {
		var transferIDs []uint64
		for _, candidate := range candidates {
			if decodeID(candidate.Key) > reader.Timestamp { // All further ones have committed later too.
				nextToken = ""
				break
			}
			transferIDs = append(transferIDs, decodeID(candidate.Key[8:]))
		}
		transfers, err := reader.ReadTransfers(transferIDs)
		return &kaldenv1.ListTransfersResponse{Transfers: transfers, NextPageToken: nextToken, Timestamp: reader.Timestamp}, err
	})
}

func decodeID(encoded []byte) uint64 { return new(codec.NewReader(encoded)).ReadUint64() }

// NewHoldsQuery prepares ListHolds.
func NewHoldsQuery(request *kaldenv1.ListHoldsRequest) (query Query[*kaldenv1.ListHoldsResponse], _ error) {
	if err := ledger.ValidateAccountID("id", request.Id); err != nil {
		return query, err
	}
	list := listQuery{prefix: getListPrefix(kindHolds, request.Id), undoPrefix: getListPrefix(kindHoldChanges, request.Id)}
	return newListQuery(request, list, ledger.MaxPageSize, func(reader ledger.SnapshotReader, candidates []mvcc.Row, nextToken string) (*kaldenv1.ListHoldsResponse, error) {
		accounts, err := reader.ReadAccounts([]string{request.Id})
		if present := reader; err == nil && len(accounts) == 0 && request.AllowStale {
			// An account that was opened after a stale snapshot exists, and had no holds then.
			present.Timestamp = 0
			if accounts, err = present.ReadAccounts([]string{request.Id}); len(accounts) > 0 {
				return &kaldenv1.ListHoldsResponse{Timestamp: reader.Timestamp}, err
			}
		}
		if err != nil || len(accounts) == 0 {
			return nil, cmp.Or(err, status.Errorf(codes.NotFound, "account id=%q does not exist at timestamp=%d", request.Id, reader.Timestamp))
		}
		var holdIDs, versionIDs []uint64
		for _, candidate := range candidates {
			if decodeID(candidate.Key) > reader.Timestamp { // This hold and all further ones have started after the snapshot.
				nextToken = ""
				break
			}
			holdIDs, versionIDs = append(holdIDs, decodeID(candidate.Key)), append(versionIDs, decodeID(candidate.Value))
		}
		holds, err := reader.ReadPendingHolds(holdIDs, versionIDs)
		return &kaldenv1.ListHoldsResponse{Holds: holds, Held: accounts[0].Held, NextPageToken: nextToken, Timestamp: reader.Timestamp}, err
	})
}

// NewTrialBalanceQuery prepares GetTrialBalance.
func NewTrialBalanceQuery(request *kaldenv1.GetTrialBalanceRequest) (Query[*kaldenv1.TrialBalance], error) {
	return Query[*kaldenv1.TrialBalance]{request.Timestamp, request.AllowStale, func(s *Service, task *eventloop.Task, head Head, deadline time.Duration) (*kaldenv1.TrialBalance, error) {
		return s.GetTrialBalance(task, head, request.Timestamp, deadline)
	}}, ledger.ValidateTimestamp("timestamp", request.Timestamp)
}
