package backupsource_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/logharness"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

// crashingSender loses every commit of a secondary lock, except that of one account.
type crashingSender struct {
	protocol.QueueingSender
	committedAccountID string
}

func (s crashingSender) SendLazily(deadline time.Duration, operation protocol.Operation) {
	if bytes.Equal(operation.GetKey(), keyspace.AppendAccountKey(nil, s.committedAccountID)) {
		s.Send(protocol.KindWrite, deadline, operation)
	}
}

// The test ends before the locks are old enough for a resolver, as if their primaries were lost.
func TestUndecidedAttemptIsDecidedByAnyOfItsAccounts(t *testing.T) {
	h := logharness.New(t, 1, 2)
	crashing, other := h.Gateways[0], h.Gateways[1]
	commitOnlyOn := func(accountID string) {
		h.World.RunFor(50 * time.Millisecond)
		crashing.Ledger = ledger.New(txn.NewClient(txn.Options{
			Loop: crashing.Process, Sender: crashingSender{crashing.Router, accountID}, Oracle: crashing.Oracle, TailCount: 2, SignRecords: crashing.RecordSigner.SignRecords,
		}), crashing.RecordSigner.GetKeyID())
	}
	h.World.RunFor(time.Second)
	commitOnlyOn("none")
	undecided := h.WaitForOutcome(h.StartTransfer(crashing, "funding", "alice"), kaldenv1.Outcome_COMMITTED)
	var expectedTimestamps []uint64
	// The undecided lock keeps alice's entries unnumbered.
	for _, accountID := range []string{"alice", "alice", "bob"} {
		commitOnlyOn(accountID)
		expectedTimestamps = append(expectedTimestamps, h.WaitForOutcome(h.StartTransfer(crashing, "funding", accountID), kaldenv1.Outcome_COMMITTED).CommitTimestamp)
	}
	commitOnlyOn("carol")
	opened, err := testcluster.RunCall(crashing, ledger.NewOpenAccountCall("shop", &kaldenv1.OpenAccountRequest{Id: "carol", Currency: "EUR"}))
	require.NoError(t, err)
	h.World.RunFor(50 * time.Millisecond)

	scanUnsealed := func(request *kaldenv1.ScanUnsealedRequest) *kaldenv1.ScanUnsealedResponse {
		page, err := logharness.RunTask(h, other, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.ScanUnsealedResponse, error) {
			return other.Backup.ScanUnsealed(task, request, deadline)
		})
		require.NoError(t, err)
		return page
	}
	scan := &kaldenv1.ScanUnsealedRequest{MinTimestamp: undecided.TransferId, MaxTimestamp: opened.Timestamp}
	firstPage := scanUnsealed(scan)
	scan.PageToken = firstPage.NextPageToken
	lockedTimestamps := append(firstPage.UndecidedTimestamps, scanUnsealed(scan).UndecidedTimestamps...)
	require.Len(t, lockedTimestamps, 5)
	for range 2 {
		page := scanUnsealed(&kaldenv1.ScanUnsealedRequest{UndecidedTimestamps: lockedTimestamps})
		require.Equal(t, []uint64{undecided.TransferId}, page.UndecidedTimestamps)
		require.Len(t, page.InferredTransferIds, 1)
		var commitTimestamps []uint64
		for _, data := range page.Leaves {
			leaf, err := evidence.ParseLeaf(data)
			require.NoError(t, err)
			require.NoError(t, leaf.CheckSignature(crashing.RecordSigner.GetCertificate(), nil))
			commitTimestamps = append(commitTimestamps, leaf.CommitTimestamp)
		}
		require.ElementsMatch(t, append(expectedTimestamps, opened.Timestamp), commitTimestamps)
	}
	h.VerifyLog(other)
}

func TestUndecidedImportIsReportedWithItsDigest(t *testing.T) {
	h := logharness.New(t, 1, 1)
	gateway := h.Gateways[0]
	gateway.Ledger = ledger.New(txn.NewClient(txn.Options{
		Loop: gateway.Process, Sender: crashingSender{gateway.Router, "none"}, Oracle: gateway.Oracle, SignRecords: gateway.RecordSigner.SignRecords,
	}), gateway.RecordSigner.GetKeyID())
	transfer := &kaldenv1.ImportedTransfer{
		Postings: []*kaldenv1.Posting{{DebitAccountId: "funding", CreditAccountId: "alice", Amount: 1, Currency: "EUR"}}, OriginalTime: "1990-01-01T00:00:00Z",
	}
	_, err := testcluster.RunCall(gateway, ledger.NewImportCall("shop", &kaldenv1.ImportTransfersRequest{ImportId: "import", Transfers: []*kaldenv1.ImportedTransfer{transfer}}))
	require.NoError(t, err)
	page, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.ScanUnsealedResponse, error) {
		prepared, _ := gateway.Backup.PrepareBackup(task, &kaldenv1.PrepareBackupRequest{BackupId: 1}, deadline)
		locked, _ := gateway.Backup.ScanUnsealed(task, &kaldenv1.ScanUnsealedRequest{MinTimestamp: 1, MaxTimestamp: prepared.GetCurrentTimestamp()}, deadline)
		return gateway.Backup.ScanUnsealed(task, &kaldenv1.ScanUnsealedRequest{UndecidedTimestamps: locked.GetUndecidedTimestamps()}, deadline)
	})
	require.NoError(t, err)
	require.Len(t, page.UndecidedImports, 1)
	position, isValid := ledger.ParseImportDigest(page.UndecidedImports[0].RequestDigest)
	require.True(t, isValid)
	require.Zero(t, position.Offset)
}

// duplicatingSender commits only the account locks, and keeps their prewrites.
type duplicatingSender struct {
	protocol.QueueingSender
	prewrites *[][]byte
}

func (s duplicatingSender) SendLazily(deadline time.Duration, operation protocol.Operation) {
	if keyspace.GetTable(operation.GetKey()) == keyspace.TableAccount {
		s.Send(protocol.KindWrite, deadline, operation)
	}
}

func (s duplicatingSender) SendQueued(deadline time.Duration, minSequence uint64, operation protocol.QueuedOperation) {
	if keyspace.GetTable(operation.GetKey()) == keyspace.TableAccount {
		*s.prewrites = append(*s.prewrites, operation.AppendTo(nil))
	}
	s.QueueingSender.SendQueued(deadline, minSequence, operation)
}

// Both accounts have the entry and a duplicate lock.
func TestUndecidedAttemptIsDecidedByEntryBehindDuplicateLock(t *testing.T) {
	for name, failsFirstSearch := range map[string]bool{"first search": false, "after a failed search": true} {
		t.Run(name, func(t *testing.T) {
			h := logharness.New(t, 1, 1)
			gateway, prewrites := h.Gateways[0], [][]byte(nil)
			gateway.Ledger = ledger.New(txn.NewClient(txn.Options{
				Loop: gateway.Process, Sender: duplicatingSender{gateway.Router, &prewrites}, Oracle: gateway.Oracle, SignRecords: gateway.RecordSigner.SignRecords,
			}), gateway.RecordSigner.GetKeyID())
			committed := h.WaitForOutcome(h.StartTransfer(gateway, "funding", "alice"), kaldenv1.Outcome_COMMITTED)
			h.World.RunFor(200 * time.Millisecond)
			require.Len(t, prewrites, 2)
			for _, prewrite := range prewrites {
				status, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (mvcc.Status, error) {
					return eventloop.Await(task, func(done func(mvcc.Status, error)) {
						gateway.Transactions.ExecuteOperation(protocol.KindWrite, mvcc.GetOperationKey(prewrite), prewrite, deadline, func(status mvcc.Status, _ []byte, err error) { done(status, err) })
					})
				})
				require.NoError(t, err)
				require.Equal(t, mvcc.StatusOK, status)
			}
			scanLeaves := func() [][]byte {
				page, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, _ time.Duration) (*kaldenv1.ScanUnsealedResponse, error) {
					request := &kaldenv1.ScanUnsealedRequest{UndecidedTimestamps: []uint64{committed.TransferId}}
					return gateway.Backup.ScanUnsealed(task, request, gateway.Process.Now()+50*time.Millisecond)
				})
				require.NoError(t, err)
				return page.Leaves
			}
			if route := h.World.Route; failsFirstSearch {
				h.World.Route = func(from, to string, frame []byte) []time.Duration {
					for _, prewrite := range prewrites {
						if key := mvcc.GetOperationKey(prewrite); from == gateway.Process.GetName() && bytes.Contains(frame, key) && !bytes.Contains(frame, mvcc.AppendReadLock(nil, key, committed.TransferId)) {
							return nil
						}
					}
					return route(from, to, frame)
				}
				require.Empty(t, scanLeaves())
				h.World.Route = route
			}
			require.Len(t, scanLeaves(), 1)
		})
	}
}
