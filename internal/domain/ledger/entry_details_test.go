package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// recordReadCounter counts the reads of the evidence table.
type recordReadCounter struct {
	protocol.QueueingSender
	readCount *int
}

func (c recordReadCounter) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	if kind != protocol.KindWrite && keyspace.GetTable(operation.GetKey()) == keyspace.TableEvidence {
		*c.readCount++
	}
	c.QueueingSender.Send(kind, deadline, operation)
}

// countRecordReads returns the count of the later reads of records by all gateways.
func (f *fixture) countRecordReads() *int {
	readCount := new(int)
	for _, gateway := range f.Gateways {
		gateway.Ledger = ledger.New(txn.NewClient(txn.Options{
			Loop: gateway.Process, Sender: recordReadCounter{gateway.Router, readCount}, Oracle: gateway.Oracle,
			SignRecords: gateway.RecordSigner.SignRecords,
		}), gateway.RecordSigner.GetKeyID())
	}
	return readCount
}

func (f *fixture) commitWithoutDetails(request *kaldenv1.TransferRequest) {
	f.t.Helper()
	require.Equal(f.t, kaldenv1.Outcome_COMMITTED, requireResponse(f, ledger.OmitDetails(ledger.NewTransferCall(caller, request))).Outcome)
}

// commitEachKind gives alice 3 entries.
func (f *fixture) commitEachKind() {
	request := newTransfer(f.newRequestKey(), newPosting("bank", "alice", 30, "EUR"), newPosting("alice", "bob", 2, "EUR"))
	request.Reference, request.ValueDate = "Gehalt März", "2027-03-31"
	f.postTransfer(request, kaldenv1.Outcome_COMMITTED)
	capture := f.captureHold(committed, f.createHold(committed, "bob", 5, 60).TransferId, nil, nil)
	f.reverseTransfer(committed, capture.TransferId, false)
}

func TestPageReadsOnlyTheRecordsOfEntriesWithoutDetails(t *testing.T) {
	f := newFixture(t)
	requireRecordReads := func(entryCount, expectedReadCount int) {
		t.Helper()
		request := &kaldenv1.ListEntriesRequest{Id: "alice"}
		readCount := f.countRecordReads()
		fromRecords := requireResponse(f, ledger.IgnoreDetails(ledger.NewListEntriesCall(request)))
		require.Equal(t, entryCount, *readCount)
		readCount = f.countRecordReads()
		page := f.listEntries(request)
		page.Timestamp = fromRecords.Timestamp
		requireEqualMessages(t, fromRecords, page)
		require.Equal(t, expectedReadCount, *readCount)
	}
	f.postPrivileged(committed, newPosting("bank", "alice", 1, "EUR"), false, "2019-03-01T14:30:00+01:00")
	f.commitEachKind()
	requireRecordReads(4, 0)

	for range 3 {
		f.commitWithoutDetails(newTransfer(f.newRequestKey(), newPosting("bank", "alice", 30, "EUR")))
	}
	requireRecordReads(7, 3)

	var payroll []*kaldenv1.Posting
	for index := range 17 {
		payroll = append(payroll, newPosting("alice", f.openAccount(fmt.Sprintf("%064d", index), "EUR", false).Id, 1, "EUR"))
	}
	f.postTransfer(newTransfer("largest", payroll[:16]...), kaldenv1.Outcome_COMMITTED)
	f.postTransfer(newTransfer("too-large", payroll...), kaldenv1.Outcome_COMMITTED)
	requireRecordReads(9, 4)
}
