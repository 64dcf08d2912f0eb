// Package logharness runs a simulated cluster for the tests of the sealed log and its readers.
package logharness

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/backupsource"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

// Harness is a simulated cluster with the accounts "funding", "alice" and "bob". It records every
// checkpoint that any gateway could have released.
type Harness struct {
	*testcluster.Cluster
	T            *testing.T
	Heads        map[string]*sealer.Head
	RequestCount int
	// AcknowledgedIDs lists the transfers that were reported as committed.
	AcknowledgedIDs []uint64
}

// New starts a cluster with tailCount evidence tails.
func New(t *testing.T, seed uint64, tailCount int) *Harness {
	h := &Harness{Cluster: testcluster.StartWithTails(t, seed, tailCount), T: t, Heads: map[string]*sealer.Head{}}
	for _, accountID := range []string{"funding", "alice", "bob"} {
		request := &kaldenv1.OpenAccountRequest{Id: accountID, Currency: "EUR", AllowNegative: accountID == "funding"}
		_, err := testcluster.RunCall(h.Gateways[0], ledger.NewOpenAccountCall("shop", request))
		require.NoError(t, err)
	}
	h.recordHeads()
	return h
}

func (h *Harness) recordHeads() {
	for _, gateway := range h.Gateways {
		if head := gateway.Sealer.GetLastHead(); head.SignedCheckpoint != nil {
			h.Heads[string(head.SignedCheckpoint)] = head
		}
	}
	h.World.After(10*time.Millisecond, h.recordHeads)
}

// RunTask runs body on gateway and advances the world until it returns.
func RunTask[T any](h *Harness, gateway *testcluster.Gateway, body func(task *eventloop.Task, deadline time.Duration) (T, error)) (value T, err error) {
	isDone := false
	gateway.Process.Post(func() {
		eventloop.Spawn(gateway.Process, func(task *eventloop.Task) {
			value, err = body(task, gateway.Process.Now()+testcluster.CallTimeout)
			isDone = true
		})
	})
	require.True(h.T, h.World.RunUntil(2*testcluster.CallTimeout, func() bool { return isDone }), "task did not finish by its deadline")
	return value, err
}

// StartTransfer returns a result whose fields are set when the transfer ends.
func (h *Harness) StartTransfer(gateway *testcluster.Gateway, debitAccountID, creditAccountID string) *kaldenv1.TransferResult {
	h.RequestCount++
	call := ledger.NewTransferCall("shop", &kaldenv1.TransferRequest{
		RequestKey: fmt.Sprintf("key-%d", h.RequestCount),
		Postings:   []*kaldenv1.Posting{{DebitAccountId: debitAccountID, CreditAccountId: creditAccountID, Amount: 10, Currency: "EUR"}},
	})
	observed := &kaldenv1.TransferResult{}
	gateway.Process.Post(func() {
		ledger.Run(gateway.Ledger, call, gateway.Process.Now()+testcluster.CallTimeout, func(result *kaldenv1.TransferResult, _ error) {
			observed.Outcome, observed.TransferId, observed.CommitTimestamp = result.Outcome, result.TransferId, result.CommitTimestamp
			if result.Outcome == kaldenv1.Outcome_COMMITTED {
				h.AcknowledgedIDs = append(h.AcknowledgedIDs, result.TransferId)
			}
		})
	})
	return observed
}

// WaitForOutcome advances the world until result is set, and requires the expected outcome.
func (h *Harness) WaitForOutcome(result *kaldenv1.TransferResult, expected kaldenv1.Outcome) *kaldenv1.TransferResult {
	h.T.Helper()
	h.World.RunUntil(2*testcluster.CallTimeout, func() bool { return result.Outcome != 0 })
	require.Equal(h.T, expected, result.Outcome)
	return result
}

// RunLoad starts a few transfers on each live gateway every 20 ms, for duration.
func (h *Harness) RunLoad(duration time.Duration) {
	for endTime := h.World.Now() + duration; h.World.Now() < endTime; h.World.RunFor(20 * time.Millisecond) {
		for _, gateway := range h.Gateways {
			if gateway.Process.IsAlive() {
				h.StartTransfer(gateway, "funding", "alice")
				h.StartTransfer(gateway, "alice", "bob")
			}
		}
	}
}

// SplitTail splits the first evidence tail at the current timestamp.
func (h *Harness) SplitTail(gateway *testcluster.Gateway) {
	_, err := RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (protocol.RangeStatus, error) {
		timestamp, err := eventloop.Await(task, func(done func(uint64, error)) { gateway.Transactions.GetTimestamp(deadline, done) })
		if err != nil {
			return protocol.RangeStatus{}, err
		}
		client := placement.Client{Loop: gateway.Process, Task: task, Sender: gateway.Router, Deadline: deadline}
		return client.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: keyspace.AlignEvidenceKey(keyspace.AppendEvidenceKey(nil, 0, timestamp))})
	})
	require.NoError(h.T, err)
}

// FindActiveGateway returns the live gateway that wrote the newest head, and another live one.
func (h *Harness) FindActiveGateway() (active, standby *testcluster.Gateway) {
	for _, gateway := range h.Gateways {
		switch {
		case !gateway.Process.IsAlive():
		case gateway.Sealer.IsActive() && (active == nil || gateway.Sealer.GetLastHead().Timestamp > active.Sealer.GetLastHead().Timestamp):
			active = gateway
		default:
			standby = gateway
		}
	}
	require.NotNil(h.T, active)
	return active, standby
}

// StartExtraSealer runs a further sealer on the loop of gateway.
func (h *Harness) StartExtraSealer(gateway *testcluster.Gateway, options sealer.Options) *sealer.Sealer {
	options.Loop, options.Logger = gateway.Process, slog.New(slog.DiscardHandler)
	if options.Oracle == nil {
		options.Oracle = gateway.Oracle
	}
	if options.Transactions == nil {
		options.Transactions = gateway.Transactions
	}
	return sealer.Start(options)
}

// NewSigner returns a key that the root key has certified.
func (h *Harness) NewSigner(name string, purpose evidence.Purpose) *evidence.Signer {
	return evidence.CertifyKey(h.RootKey, evidence.DeriveKey(name), purpose, name)
}

// RevokeKey revokes the key of signer through service.
func (h *Harness) RevokeKey(gateway *testcluster.Gateway, service *sealer.Sealer, signer *evidence.Signer) error {
	_, err := RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (any, error) {
		return service.RevokeKey(task, evidence.RevokeKey(h.RootKey, signer.GetCertificate()), "admin", deadline)
	})
	return err
}

// VerifyLog waits until everything is sealed. It checks the log with the offline verifier, that it
// holds every acknowledged transfer, and that every recorded checkpoint is a complete prefix of it.
// It returns the transfer IDs in leaf order.
func (h *Harness) VerifyLog(gateway *testcluster.Gateway) []uint64 {
	t, rootKey := h.T, evidence.GetPublicKey(h.RootKey)
	acknowledgedIDs := h.AcknowledgedIDs
	head, err := RunTask(h, gateway, gateway.Sealer.WaitForCurrentHead)
	require.NoError(t, err)
	checkpoint, err := evidence.OpenCheckpoint(head.SignedCheckpoint, rootKey)
	require.NoError(t, err)
	earlierHeads := maps.Clone(h.Heads)

	var leaves [][]byte
	for uint64(len(leaves)) < head.Tree.Size {
		page, err := RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (sealer.LeafPage, error) {
			return gateway.Sealer.ReadLeaves(task, sealer.Paced, uint64(len(leaves)), min(300, int(head.Tree.Size)-len(leaves)), deadline)
		})
		require.NoError(t, err)
		leaves = append(leaves, page.Leaves...)
	}
	directory := t.TempDir()
	_, err = tiles.Directory(directory).Export(t.Context(), tiles.ExportOptions{
		RootKey: rootKey, SignedCheckpoint: head.SignedCheckpoint,
		FetchLeaves: func(_ context.Context, startIndex uint64, count int) ([][]byte, error) {
			return leaves[startIndex:][:count], nil
		},
	})
	require.NoError(t, err)
	report, err := verifier.VerifyExport(t.Context(), directory, verifier.Options{RootKey: rootKey})
	require.NoError(t, err)
	require.Zero(t, report.AfterRevocationCount)

	var transferIDs, commitTimestamps []uint64
	for _, data := range leaves {
		leaf, err := evidence.ParseLeaf(data)
		require.NoError(t, err)
		transferIDs, commitTimestamps = append(transferIDs, leaf.TransferID), append(commitTimestamps, leaf.CommitTimestamp)
	}
	sortedIDs := slices.Sorted(slices.Values(transferIDs))
	for _, transferID := range acknowledgedIDs {
		_, isSealed := slices.BinarySearch(sortedIDs, transferID)
		require.True(t, isSealed, "acknowledged transfer %d is not in the log", transferID)
	}
	for _, signed := range slices.Sorted(maps.Keys(earlierHeads)) {
		earlier, err := evidence.OpenCheckpoint([]byte(signed), rootKey)
		require.NoError(t, err)
		expectedSize, _ := slices.BinarySearch(commitTimestamps, earlier.Timestamp+1)
		require.EqualValues(t, expectedSize, earlier.TreeSize, "checkpoint at timestamp %d", earlier.Timestamp)
		proof, err := RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (tlog.TreeProof, error) {
			return gateway.Sealer.ProveConsistency(task, earlier.TreeSize, checkpoint.TreeSize, deadline)
		})
		require.NoError(t, err)
		require.NoError(t, evidence.CheckConsistency(earlier, checkpoint, proof))
	}
	return transferIDs
}

// CallBackup runs a method of the first gateway's backup service.
func CallBackup[Request, Response any](h *Harness, method func(*backupsource.Service, *eventloop.Task, Request, time.Duration) (Response, error), request Request) error {
	_, err := RunTask(h, h.Gateways[0], func(task *eventloop.Task, deadline time.Duration) (Response, error) {
		return method(h.Gateways[0].Backup, task, request, deadline)
	})
	return err
}
