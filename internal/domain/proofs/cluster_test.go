package proofs_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/proofs"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

const customerCount = 40

// harness is a simulated cluster in which customers pay "merchant". Calls go to gateway.
type harness struct {
	*testcluster.Cluster
	t             *testing.T
	gateway       *testcluster.Gateway
	transferCount int
	// hasExternalIDs gives the payments of all customers but customer-0 an external ID.
	hasExternalIDs bool
}

func newHarness(t *testing.T, seed uint64) *harness {
	h := &harness{Cluster: testcluster.Start(t, seed), t: t}
	h.gateway = h.Gateways[0]
	h.openAccount("merchant")
	for index := range customerCount {
		h.openAccount(fmt.Sprintf("customer-%d", index))
	}
	return h
}

func (h *harness) openAccount(accountID string) {
	_, err := testcluster.RunCall(h.gateway, ledger.NewOpenAccountCall("shop", &kaldenv1.OpenAccountRequest{Id: accountID, Currency: "EUR", AllowNegative: true}))
	require.NoError(h.t, err)
}

func (h *harness) postPayments(count int) {
	var futures []*testcluster.Future[*kaldenv1.TransferResult]
	for range count {
		var externalID string
		if h.transferCount++; h.hasExternalIDs && h.transferCount%customerCount != 0 {
			externalID = fmt.Sprint("E2E-", h.transferCount)
		}
		futures = append(futures, testcluster.StartCall(h.gateway, ledger.NewTransferCall("shop", &kaldenv1.TransferRequest{
			RequestKey: fmt.Sprintf("key-%d", h.transferCount), Reference: fmt.Sprintf("order %d", h.transferCount), ExternalId: externalID,
			Postings: []*kaldenv1.Posting{{
				DebitAccountId: fmt.Sprintf("customer-%d", h.transferCount%customerCount), CreditAccountId: "merchant", Amount: 3, Currency: "EUR",
			}},
		})))
	}
	for _, future := range futures {
		result, err := future.WaitForResult()
		require.NoError(h.t, err)
		require.Equal(h.t, kaldenv1.Outcome_COMMITTED, result.Outcome)
	}
}

func runTask[T any](h *harness, body func(task *eventloop.Task, deadline time.Duration) (T, error)) (value T, err error) {
	isDone, process := false, h.gateway.Process
	process.Post(func() {
		eventloop.Spawn(process, func(task *eventloop.Task) {
			value, err = body(task, process.Now()+time.Minute)
			isDone = true
		})
	})
	require.True(h.t, h.World.RunUntil(2*time.Minute, func() bool { return isDone }))
	return value, err
}

func (h *harness) publishState(request proofs.Request) proofs.Root {
	publication, err := runTask(h, func(task *eventloop.Task, deadline time.Duration) (proofs.Publication, error) {
		return h.gateway.Proofs.Publish(task, request, deadline-5*time.Second, deadline)
	})
	require.NoError(h.t, err)
	require.NotZero(h.t, publication.Root.TransferID)
	return publication.Root
}

// publishRoot returns a new root that has Root.IsRotated as given.
func (h *harness) publishRoot(isRotated bool) proofs.Root {
	var request proofs.Request
	if !isRotated {
		var err error
		request.MinCutoffTimestamp, err = runTask(h, h.gateway.Proofs.BeginFixedRoot)
		require.NoError(h.t, err)
	}
	root := h.publishState(request)
	require.Equal(h.t, isRotated, root.IsRotated)
	return root
}

// proveStatement returns the verified header and entries.
func (h *harness) proveStatement(query proofs.Query) (*statetree.Header, []statetree.Entry, error) {
	var file []byte
	header, err := runTask(h, func(task *eventloop.Task, deadline time.Duration) (*statetree.Header, error) {
		header, err := h.gateway.Proofs.ProveStatement(task, &query, deadline)
		if err != nil {
			return nil, err
		}
		file = statetree.AppendLine(nil, header)
		for {
			lines, err := h.gateway.Proofs.ReadLines(task, query, deadline)
			if file, query.MinTimestamp = append(file, lines.Text...), lines.NextTimestamp; err != nil || lines.NextTimestamp == 0 {
				return header, err
			}
		}
	})
	if err != nil {
		return nil, nil, err
	}
	var entries []statetree.Entry
	_, err = statetree.VerifyProof(bytes.NewReader(file), evidence.GetPublicKey(h.RootKey), func(entry *statetree.Entry) { entries = append(entries, *entry) })
	require.NoError(h.t, err, "query=%+v", query)
	return header, entries, nil
}

// countVerifiedRoots recomputes all roots from the log.
func (h *harness) countVerifiedRoots() int {
	head, err := runTask(h, h.gateway.Sealer.WaitForCurrentHead)
	require.NoError(h.t, err)
	var leaves [][]byte
	for uint64(len(leaves)) < head.Tree.Size {
		page, err := runTask(h, func(task *eventloop.Task, deadline time.Duration) (sealer.LeafPage, error) {
			return h.gateway.Sealer.ReadLeaves(task, sealer.Paced, uint64(len(leaves)), int(head.Tree.Size)-len(leaves), deadline)
		})
		require.NoError(h.t, err)
		leaves = append(leaves, page.Leaves...)
	}
	directory, rootKey := h.t.TempDir(), evidence.GetPublicKey(h.RootKey)
	_, err = tiles.Directory(directory).Export(h.t.Context(), tiles.ExportOptions{
		RootKey: rootKey, SignedCheckpoint: head.SignedCheckpoint,
		FetchLeaves: func(_ context.Context, startIndex uint64, count int) ([][]byte, error) {
			return leaves[startIndex:][:count], nil
		},
	})
	require.NoError(h.t, err)
	report, err := verifier.VerifyExport(h.t.Context(), directory, verifier.Options{RootKey: rootKey})
	require.NoError(h.t, err)
	return report.StateRootCount
}

func TestNewestRootProvesEveryPeriod(t *testing.T) {
	h := newHarness(t, 1)
	_, _, err := h.proveStatement(proofs.Query{AccountID: "merchant"})
	require.ErrorIs(t, err, proofs.ErrNoRoot)
	for _, count := range []int{0, 300, 0, 1100} {
		h.postPayments(count)
		h.publishState(proofs.Request{})
	}
	h.postPayments(1)
	h.openAccount("late")
	header, entries, err := h.proveStatement(proofs.Query{AccountID: "merchant"})
	require.NoError(t, err)
	require.Len(t, entries, 1400)
	require.EqualValues(t, 3*1400, header.ClosingBalance)

	bounds := []int{0, 1, 254, 255, 256, 257, 511, 512, 1023, 1024, 1279, 1280, 1398, 1399}
	for index, first := range bounds {
		for _, last := range bounds[index:min(index+2, len(bounds))] {
			header, actual, err := h.proveStatement(proofs.Query{AccountID: "merchant", MinTimestamp: entries[first].CommitTimestamp, MaxTimestamp: entries[last].CommitTimestamp})
			require.NoError(t, err)
			require.Equal(t, entries[first:last+1], actual)
			require.EqualValues(t, 3*first, header.OpeningBalance)
		}
	}
	for _, query := range []proofs.Query{{AccountID: "merchant", MaxTimestamp: 1}, {AccountID: "merchant", MinTimestamp: header.MaxTimestamp}} {
		_, actual, err := h.proveStatement(query)
		require.NoError(t, err)
		require.Empty(t, actual)
	}
	_, _, err = h.proveStatement(proofs.Query{AccountID: "late"})
	require.ErrorIs(t, err, txn.ErrNotFound)
	_, _, err = h.proveStatement(proofs.Query{AccountID: "merchant", MaxTimestamp: header.MaxTimestamp + 1})
	require.ErrorIs(t, err, proofs.ErrNoRoot)
	require.Equal(t, 4, h.countVerifiedRoots())
}

func TestRootFollowsEachMidnight(t *testing.T) {
	h := newHarness(t, 2)
	for _, gateway := range h.Gateways {
		gateway.Process.Post(gateway.Proofs.StartPolling)
	}
	for day := range 3 {
		h.World.RunFor(10 * time.Second)
		h.postPayments(10)
		require.Equal(t, day, h.countVerifiedRoots())
		h.gateway.StepClock(24 * time.Hour)
	}
}

// A client repeats a failed call, and each repetition without min_cutoff_timestamp would request a further root.
func TestPublishReportsProgressWhenSealingOutlastsTheDeadline(t *testing.T) {
	h := newHarness(t, 1)
	const callCount = 12
	for index := range callCount {
		publication, err := runTask(h, func(task *eventloop.Task, _ time.Duration) (proofs.Publication, error) {
			waitDeadline := h.gateway.Process.Now() + time.Duration(index)*300*time.Millisecond
			return h.gateway.Proofs.Publish(task, proofs.Request{}, waitDeadline, waitDeadline+300*time.Millisecond)
		})
		require.NoError(t, err, "index=%d", index)
		h.publishState(proofs.Request{MinCutoffTimestamp: publication.MinCutoffTimestamp})
	}
	require.Equal(t, callCount, h.countVerifiedRoots())
}

// Every gateway is killed before it can compute the root alone.
func TestRootSurvivesGatewayFailures(t *testing.T) {
	for seed := range uint64(3) {
		h := newHarness(t, seed)
		h.postPayments(100)
		previous := h.publishState(proofs.Request{})
		h.postPayments(4500)
		_, err := runTask(h, func(task *eventloop.Task, deadline time.Duration) (proofs.Publication, error) {
			return h.gateway.Proofs.Publish(task, proofs.Request{}, 0, deadline)
		})
		require.NoError(t, err)
		killCount := 0
		for ; h.gateway.Proofs.GetLastHead().Newest.CutoffTimestamp <= previous.CutoffTimestamp; killCount++ {
			require.Less(t, killCount, 100, "the publication makes no progress")
			for _, gateway := range h.Gateways[len(h.Gateways)-2:] {
				gateway.Process.Kill(false)
			}
			started := []*testcluster.Gateway{h.StartGateway(), h.StartGateway()}
			h.World.RunFor(2 * time.Second)
			h.gateway = started[0]
			header, _, err := h.proveStatement(proofs.Query{AccountID: "customer-1"})
			require.NoError(t, err)
			require.GreaterOrEqual(t, header.MaxTimestamp, previous.CutoffTimestamp)
			for _, gateway := range started {
				gateway.Process.Post(gateway.Proofs.StartPolling)
			}
			h.World.RunFor(50 * time.Millisecond)
		}
		t.Logf("seed=%d kill_count=%d", seed, killCount)
		require.Greater(t, killCount, 3)
		_, entries, err := h.proveStatement(proofs.Query{AccountID: "merchant"})
		require.NoError(t, err)
		require.Len(t, entries, 4600)
		require.Equal(t, 2, h.countVerifiedRoots())
	}
}

// replaceSender makes the gateway compute roots through sender.
func (h *harness) replaceSender(sender protocol.QueueingSender) {
	h.gateway.Proofs = proofs.New(proofs.Options{
		Loop: h.gateway.Process, Logger: slog.New(slog.DiscardHandler), Sealer: h.gateway.Sealer, History: h.gateway.History, Ledger: h.gateway.Ledger, Transactions: h.gateway.Transactions,
		PacedTransactions: txn.NewClient(txn.Options{Loop: h.gateway.Process, Sender: sender, Oracle: h.gateway.Oracle}),
	})
}

// failingSender counts the reads of records, and fails the first three of failingID, which both of its accounts need.
type failingSender struct {
	protocol.QueueingSender
	failingID               uint64
	readCount, failureCount int
}

func (s *failingSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	if key := operation.GetKey(); keyspace.GetTable(key) == keyspace.TableEvidence {
		if s.readCount++; s.failureCount < 3 && bytes.Equal(key, keyspace.AppendEvidenceKey(nil, 0, s.failingID)) {
			s.failureCount++
			operation.Complete(nil, protocol.ErrDeadlineExceeded)
			return
		}
	}
	s.QueueingSender.Send(kind, deadline, operation)
}

func TestBusyAccountResumesAfterAFailure(t *testing.T) {
	h := newHarness(t, 5)
	h.postPayments(4200)
	h.openAccount("supplier")
	last, err := testcluster.RunCall(h.gateway, ledger.NewTransferCall("shop", &kaldenv1.TransferRequest{
		RequestKey: "last", Postings: []*kaldenv1.Posting{{DebitAccountId: "merchant", CreditAccountId: "supplier", Amount: 1, Currency: "EUR"}},
	}))
	require.NoError(t, err)
	sender := &failingSender{QueueingSender: h.gateway.Router, failingID: last.TransferId}
	h.replaceSender(sender)
	h.publishState(proofs.Request{})
	// Each of the two trees reads a record once for each of its two accounts.
	require.Less(t, sender.readCount, 2*2*4200+2048, "the entries before the failure were read again")
	require.Equal(t, 1, h.countVerifiedRoots())
}

// lossySender moves the derived rows of one kind to keys that no other sender reads.
type lossySender struct {
	protocol.QueueingSender
	kind byte
}

type renamedOperation struct {
	protocol.Operation
	key []byte
}

func (o renamedOperation) GetKey() []byte { return o.key }

func (o renamedOperation) AppendTo(buffer []byte) []byte {
	return append(buffer, bytes.Replace(o.Operation.AppendTo(nil), o.Operation.GetKey(), o.key, 1)...)
}

func (s lossySender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	if key := operation.GetKey(); bytes.HasPrefix(key, keyspace.AppendDerivedKey(nil, []byte{s.kind})) {
		key = bytes.Clone(key)
		key[2] += 0x80
		operation = renamedOperation{operation, key}
	}
	s.QueueingSender.Send(kind, deadline, operation)
}

func TestRebuildReplacesLostRows(t *testing.T) {
	for _, kind := range proofs.ProofRowKinds {
		h := newHarness(t, 3)
		h.postPayments(2100)
		intact := h.gateway.Proofs
		h.replaceSender(lossySender{h.gateway.Router, kind})
		query := proofs.Query{AccountID: "merchant", MinTimestamp: h.publishRoot(kind != proofs.FixedChunkKind).CutoffTimestamp}
		h.gateway.Proofs = intact
		_, _, err := h.proveStatement(query)
		require.ErrorContains(t, err, "--rebuild", "kind=%d", kind)
		h.publishState(proofs.Request{Rebuilds: true})
		_, _, err = h.proveStatement(query)
		require.NoError(t, err, "kind=%d", kind)
	}
}

// A recovered range can have an older head than the ranges of the pages.
func TestPublicationContinuesAfterTheHeadIsSetBack(t *testing.T) {
	h := newHarness(t, 4)
	first := h.publishState(proofs.Request{})
	h.publishState(proofs.Request{})
	h.postPayments(1)
	h.publishState(proofs.Request{})
	_, err := runTask(h, func(task *eventloop.Task, _ time.Duration) (any, error) {
		return nil, h.gateway.Proofs.SetPendingRoot(task, first)
	})
	require.NoError(t, err)
	h.publishState(proofs.Request{})
	_, entries, err := h.proveStatement(proofs.Query{AccountID: "merchant"})
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

// countingSender counts the operations on derived rows.
type countingSender struct {
	protocol.QueueingSender
	derivedCount int
}

func (s *countingSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	if keyspace.IsDerivedKey(operation.GetKey()) {
		s.derivedCount++
	}
	s.QueueingSender.Send(kind, deadline, operation)
}

// A recovery can lose a record that no checkpoint covers.
func TestNoRowIsComputedBeforeTheCutoffIsSealed(t *testing.T) {
	for _, isRotated := range []bool{false, true} {
		h := newHarness(t, 1)
		sender := &countingSender{QueueingSender: h.gateway.Router}
		h.replaceSender(sender)
		h.publishRoot(isRotated)
		h.postPayments(1)
		_, err := runTask(h, func(task *eventloop.Task, deadline time.Duration) (proofs.Publication, error) {
			return h.gateway.Proofs.Publish(task, proofs.Request{}, 0, deadline)
		})
		require.NoError(t, err)
		sender.derivedCount = 0
		h.gateway.Process.Post(h.gateway.Proofs.StartPolling)
		require.True(t, h.World.RunUntil(time.Minute, func() bool { return sender.derivedCount > 0 }))
		require.GreaterOrEqual(t, h.gateway.Sealer.GetLastHead().Timestamp, h.gateway.Proofs.GetLastHead().Pending.CutoffTimestamp)
	}
}

func TestRebuildReplacesAPendingRootThatAlwaysFails(t *testing.T) {
	h := newHarness(t, 1)
	root := h.publishState(proofs.Request{})
	_, err := runTask(h, func(task *eventloop.Task, deadline time.Duration) (proofs.Publication, error) {
		if err := h.gateway.Proofs.AddLostEntry(task, root, "merchant"); err != nil {
			return proofs.Publication{}, err
		}
		publication, err := h.gateway.Proofs.Publish(task, proofs.Request{}, h.gateway.Process.Now()+5*time.Second, deadline)
		require.Zero(t, publication.Root)
		return publication, err
	})
	require.NoError(t, err)
	h.publishState(proofs.Request{Rebuilds: true})
	require.Equal(t, 2, h.countVerifiedRoots())
}
