package checker

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// Environment connects the traffic to a cluster. No method may block or call its callback before
// it returns. Methods are called on the goroutines that call Traffic, and callbacks may run concurrently.
type Environment interface {
	// Now reads one monotonic clock.
	Now() time.Duration
	// GetWallTime returns the true time. It is called once, so later steps of that clock do not matter.
	GetWallTime() time.Time
	// After calls callback after delay.
	After(delay time.Duration, callback func())
	// Send makes the API call whose request type is that of request, through any gateway, as the
	// identity Options.Callers[callerIndex]. It calls done once, with the response or a gRPC status.
	// endTime is Now at their arrival: a later time would hide violations of the real-time order.
	Send(callerIndex int, request proto.Message, done func(response proto.Message, err error, endTime time.Duration))
}

// recorder makes API calls and appends them to the history. Its methods require mutex, and call
// their callbacks with it held.
type recorder struct {
	mutex        sync.Mutex
	environment  Environment
	history      *History
	pendingCount int
}

// sendRequest passes done a nil response if the call failed.
func sendRequest[R proto.Message](r *recorder, callerIndex int, request proto.Message, done func(Call, R)) {
	r.pendingCount++
	start := r.environment.Now()
	r.environment.Send(callerIndex, request, func(message proto.Message, err error, endTime time.Duration) {
		call := Call{Span: Span{Start: start, End: endTime}, Code: status.Code(err)}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		var response R
		if err == nil {
			response = message.(R)
		} else if !call.isUnanswered() && !slices.Contains([]codes.Code{codes.InvalidArgument, codes.NotFound, codes.AlreadyExists}, call.Code) {
			r.addMalformed("%T{%v} failed with an undocumented error: %v", request, request, err)
		}
		done(call, response)
		r.pendingCount--
	})
}

func (r *recorder) scheduleCallback(delay time.Duration, callback func()) {
	r.pendingCount++
	r.environment.After(delay, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		callback()
		r.pendingCount--
	})
}

func (r *recorder) addMalformed(format string, arguments ...any) {
	if len(r.history.Malformed) < maxViolationsPerCheck {
		r.history.Malformed = append(r.history.Malformed, fmt.Sprintf(format, arguments...))
	}
}

func (r *recorder) callKey(method Method, key uint32, bodyIndex uint8, done func(KeyCall)) {
	requestKey := r.history.formatRequestKey(key)
	var request proto.Message
	switch method {
	case MethodPost:
		request = r.history.buildOperationRequest(key, r.history.Keys.GetRow(key).Bodies[bodyIndex])
	case MethodLookup:
		request = &kaldenv1.GetRequestRequest{RequestKey: requestKey}
	case MethodCancel:
		request = &kaldenv1.CancelRequestRequest{RequestKey: requestKey}
	}
	sendRequest(r, r.history.getCallerIndex(key), request, func(call Call, response *kaldenv1.TransferResult) {
		row := KeyCall{Call: call, Key: key, Method: method, BodyIndex: bodyIndex, Result: Result{Outcome: kaldenv1.Outcome_UNKNOWN}}
		if response != nil {
			row.Result = Result{TransferID: response.TransferId, CommitTimestamp: response.CommitTimestamp, Outcome: response.Outcome, Reason: response.Reason}
			row.IsReplayed, row.OriginalOutcome, row.OriginalTransferID = response.Replayed, response.OriginalOutcome, response.OriginalTransferId
			if row.Outcome == kaldenv1.Outcome_REFUSED {
				row.Account = parseRefusedAccount(response.Message)
			}
			if field := findWrongField(response, r.history.Callers[r.history.getCallerIndex(key)], requestKey, r.history.HasHiddenRetries); field != "" {
				r.addMalformed("the result {%v} for request_key=%q has a wrong %s", response, requestKey, field)
			}
		}
		r.history.KeyCalls.Append(row)
		done(row)
	})
}

// findWrongField returns the name of a field of response that contradicts the request or the other fields,
// or "". A client library with hidden retries builds a result without an identity if no gateway answered.
func findWrongField(response *kaldenv1.TransferResult, identity, requestKey string, hasHiddenRetries bool) string {
	result, expectedTime := Result{Outcome: response.Outcome}, ""
	if response.Outcome == kaldenv1.Outcome_COMMITTED {
		expectedTime = formatTimestamp(response.CommitTimestamp)
	}
	switch {
	case response.RequestKey != requestKey:
		return "request_key"
	case response.IsFinal != result.isFinal():
		return "is_final"
	case response.CommitTime != expectedTime:
		return "commit_time"
	case response.Identity == identity, response.Identity == "" && hasHiddenRetries && result.isRetryable():
		return ""
	}
	return "identity"
}

func (r *recorder) openAccount(callerIndex int, account uint32, settings Account, done func(OpeningCall)) {
	request := &kaldenv1.OpenAccountRequest{Id: formatAccountID(account), Currency: currencies[settings.Currency], AllowNegative: settings.AllowNegative}
	if r.history.HasSearchFields {
		request.OwnerId = FormatSubject(account)
	}
	sendRequest(r, callerIndex, request, func(call Call, response *kaldenv1.Account) {
		if response != nil && (response.Id != request.Id || parseSettings(response.Currency, response.AllowNegative) != settings || response.Balance != 0) {
			r.addMalformed("opening {%v} returned {%v}", request, response)
		}
		row := OpeningCall{Call: call, Account: account, Settings: settings, Timestamp: response.GetTimestamp()}
		r.history.OpeningCalls.Append(row)
		done(row)
	})
}

func (r *recorder) readAccount(account uint32, timestamp uint64, done func(SnapshotCall)) {
	request := &kaldenv1.GetAccountRequest{Id: formatAccountID(account), Timestamp: timestamp}
	sendRequest(r, 0, request, func(call Call, response *kaldenv1.Account) {
		if response != nil && (response.Id != request.Id || response.Available != response.Balance-response.Held-response.BlockedAmount+response.OverdraftLimit) {
			r.addMalformed("the read of id=%q returned {%v}", request.Id, response)
		}
		row := SnapshotCall{
			Call: call, RequestedTimestamp: timestamp, Timestamp: response.GetTimestamp(), BalanceCount: 1,
			FirstBalance: r.history.Balances.Append(Balance{Account: account, Balance: response.GetBalance()}),
			Settings:     parseSettings(response.GetCurrency(), response.GetAllowNegative()), HasSettings: true,
			Terms: Terms{Held: response.GetHeld(), OverdraftLimit: response.GetOverdraftLimit(), Blocked: response.GetBlockedAmount(), Status: response.GetStatus()},
		}
		r.history.SnapshotCalls.Append(row)
		done(row)
	})
}

func (r *recorder) readBalances(accounts []uint32, timestamp uint64, done func(SnapshotCall)) {
	request := &kaldenv1.ReadBalancesRequest{Timestamp: timestamp}
	for _, account := range accounts {
		request.AccountIds = append(request.AccountIds, formatAccountID(account))
	}
	sendRequest(r, 0, request, func(call Call, response *kaldenv1.ReadBalancesResponse) {
		row := SnapshotCall{
			Call: call, RequestedTimestamp: timestamp, Timestamp: response.GetTimestamp(),
			FirstBalance: r.history.Balances.Length, BalanceCount: uint32(len(accounts)),
		}
		isAligned := slices.EqualFunc(response.GetBalances(), request.AccountIds, func(balance *kaldenv1.Balance, accountID string) bool {
			return balance.AccountId == accountID
		})
		if response != nil && !isAligned {
			r.addMalformed("the read of account_ids=%q returned {%v}", request.AccountIds, response)
		}
		for index, account := range accounts {
			balance := Balance{Account: account}
			if isAligned {
				balance.Balance = response.Balances[index].Balance
			}
			r.history.Balances.Append(balance)
		}
		r.history.SnapshotCalls.Append(row)
		done(row)
	})
}

// statementCursor is the request for one page. The response fields of its StatementCall are unused.
type statementCursor struct {
	StatementCall
	pageToken string
}

func (r *recorder) readPage(cursor statementCursor, done func(page StatementCall, next statementCursor)) {
	request := &kaldenv1.ListEntriesRequest{
		Id: formatAccountID(cursor.Account), PageSize: int32(cursor.PageSize), PageToken: cursor.pageToken,
		Descending: cursor.IsDescending, MinTimestamp: cursor.MinTimestamp, MaxTimestamp: cursor.MaxTimestamp, AmountsOnly: cursor.isAmountsOnly(),
	}
	sendRequest(r, 0, request, func(call Call, response *kaldenv1.ListEntriesResponse) {
		row, next := cursor.StatementCall, cursor
		row.Call = call
		if response != nil {
			row.Timestamp, row.EntryCount, row.HasNextPage = response.Timestamp, uint16(len(response.Entries)), response.NextPageToken != ""
			for _, entry := range response.Entries {
				row.Digest, row.DetailsDigest = addEntry(row.Digest, entry), addDetails(row.DetailsDigest, hashDetails(entry))
			}
			next.pageToken, next.FirstPageTimestamp = response.NextPageToken, response.Timestamp
			next.PrecedingCount += uint32(row.EntryCount)
		}
		r.history.StatementCalls.Append(row)
		done(row, next)
	})
}

func (r *recorder) readEvidence(transferID uint64, done func(Call)) {
	sendRequest(r, 0, &kaldenv1.GetEvidenceRequest{TransferId: transferID}, func(call Call, response *kaldenv1.TransferEvidence) {
		row := EvidenceCall{Call: call, TransferID: transferID}
		if response != nil {
			// The signed bytes supply only what the response does not decode.
			record, _ := evidence.ParseRecord(response.Record)
			decoded := convertTransfer(response.Postings, response.ValueDate, response.Reference)
			record.Caller, record.Transfer.Postings, record.Transfer.ValueDate, record.Transfer.Reference = response.Caller, decoded.Postings, decoded.ValueDate, decoded.Reference
			copy(record.RequestDigest[:], response.RequestDigest)
			row.Fingerprint = computeFingerprint(&record)
			row.LeafHashPrefix = hashSignedRecord(response.CommitTimestamp, evidence.JoinSigned(response.Signature, response.BatchProof, response.Record))
			if response.TransferId != transferID {
				r.addMalformed("the evidence of transfer_id=%d has transfer_id=%d", transferID, response.TransferId)
			}
		}
		r.history.EvidenceCalls.Append(row)
		done(call)
	})
}

func hashSignedRecord(commitTimestamp uint64, signed evidence.Signed) uint64 {
	return getHashPrefix(tlog.RecordHash(evidence.AppendLeaf(nil, commitTimestamp, signed.Encode())))
}

func (r *recorder) readReceipt(transferID uint64) {
	sendRequest(r, 0, &kaldenv1.GetReceiptRequest{TransferId: transferID}, func(call Call, response *kaldenv1.TransferReceipt) {
		row := EvidenceCall{Call: call, TransferID: transferID}
		if response != nil {
			receipt, err := evidence.OpenReceipt([]byte(response.Receipt), r.history.RootKey)
			if err != nil {
				r.addMalformed("the receipt of transfer_id=%d is invalid: %v", transferID, err)
				return
			}
			row.Fingerprint = computeFingerprint(&receipt.Leaf.Record)
			row.LeafHashPrefix = hashSignedRecord(receipt.Leaf.CommitTimestamp, receipt.Leaf.Signed)
			r.addCheckpoint(call, receipt.Checkpoint, false)
		}
		r.history.EvidenceCalls.Append(row)
	})
}

func (r *recorder) readCheckpoint(isCurrent bool, done func(CheckpointCall)) {
	sendRequest(r, 0, &kaldenv1.GetCheckpointRequest{Wait: isCurrent}, func(call Call, response *kaldenv1.SignedCheckpoint) {
		var checkpoint evidence.Checkpoint
		if response != nil {
			var err error
			checkpoint, err = evidence.OpenCheckpoint([]byte(response.Checkpoint), r.history.RootKey)
			if err != nil || checkpoint.TreeSize != response.TreeSize || checkpoint.Timestamp != response.Timestamp {
				r.addMalformed("checkpoint {%v} is invalid or differs from its fields: error=%v", response, err)
			}
		}
		done(r.addCheckpoint(call, checkpoint, isCurrent))
	})
}

func (r *recorder) addCheckpoint(call Call, checkpoint evidence.Checkpoint, isCurrent bool) CheckpointCall {
	row := CheckpointCall{Call: call, TreeSize: checkpoint.TreeSize, Timestamp: checkpoint.Timestamp, RootHash: checkpoint.RootHash, IsCurrent: isCurrent}
	r.history.CheckpointCalls.Append(row)
	return row
}

func (t *Traffic) convertLeaf(data []byte) (Leaf, error) {
	parsed, err := evidence.ParseLeaf(data)
	leaf := Leaf{Hash: tlog.RecordHash(data), TransferID: parsed.TransferID, CommitTimestamp: parsed.CommitTimestamp, Type: parsed.Type}
	if parsed.Type == evidence.TypeOpening {
		leaf.Subject, leaf.Settings = parseAccountID(parsed.Opening.AccountID), parseSettings(parsed.Opening.Currency, parsed.Opening.AllowNegative)
	} else {
		leaf.Subject, leaf.Fingerprint = parseReference(parsed.Transfer.Reference), computeFingerprint(&parsed.Record)
	}
	leaf.FeedFingerprint = computeFeedFingerprint(parsed.Type.String(), parsed.CommitTimestamp, parsed.Header, parsed.Transfer)
	if row, isImported := t.history.findImportedRow(&parsed.Record); isImported {
		leaf.ImportedNumber, t.history.ImportedTransfers.GetRow(row).RequestDigest = row+1, parsed.RequestDigest
	} else if key, isOperation := t.operationKeys[parsed.RequestDigest]; isOperation {
		leaf.Subject, leaf.TargetID = key, parsed.Transfer.Reverses
	} else if err == nil && parsed.Type == evidence.TypeExpiry {
		leaf.TargetID = parsed.Release.HoldID
	}
	if err == nil && parsed.Type != evidence.TypeKeyChange && parsed.Salt == [evidence.SaltSize]byte{} {
		err = errors.New("the record has no salt")
	}
	return leaf, err
}
