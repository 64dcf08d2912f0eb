package sealer_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/logharness"
)

// senderWithStoppedSealing also fails the scans of the evidence tails, as a lock does that only the unavailable request range can decide.
type senderWithStoppedSealing struct {
	senderWithoutRequestRanges
	// hasLostTails also fails the reads of single records.
	hasLostTails bool
}

func (s senderWithStoppedSealing) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	isRecordRead := bytes.Equal(operation.AppendTo(nil), mvcc.AppendReadEvidence(nil, operation.GetKey()))
	if keyspace.GetTable(operation.GetKey()) == keyspace.TableEvidence && (s.hasLostTails || !isRecordRead) {
		s.process.After(deadline-s.process.Now(), func() { operation.Complete(nil, protocol.ErrDeadlineExceeded) })
	} else {
		s.senderWithoutRequestRanges.Send(kind, deadline, operation)
	}
}

// senderWithUnreadableTails fails only the reads of the evidence tails, so a certificate commits and is not sealed.
type senderWithUnreadableTails struct {
	protocol.QueueingSender
	loop              eventloop.Loop
	allowsRecordReads bool
}

func (s *senderWithUnreadableTails) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	isRecordRead := bytes.Equal(operation.AppendTo(nil), mvcc.AppendReadEvidence(nil, operation.GetKey()))
	if keyspace.GetTable(operation.GetKey()) == keyspace.TableEvidence && kind != protocol.KindWrite && (!s.allowsRecordReads || !isRecordRead) {
		s.loop.After(deadline-s.loop.Now(), func() { operation.Complete(nil, protocol.ErrDeadlineExceeded) })
	} else {
		s.QueueingSender.Send(kind, deadline, operation)
	}
}

func TestGatewayWithUnsealedCertificatesBecomesReady(t *testing.T) {
	h := logharness.New(t, 9, 1)
	gateway, stopped := h.Gateways[0], h.Gateways[1]
	newOptions := func(name string) sealer.Options {
		return sealer.Options{RecordSigner: h.NewSigner(name, evidence.PurposeRecords), CheckpointSigner: h.NewSigner(name+" checkpoints", evidence.PurposeCheckpoints)}
	}
	hasLostTails := false
	isReadyInOutage := func(options sealer.Options) bool {
		options.Transactions = txn.NewClient(txn.Options{
			Loop: gateway.Process, Sender: senderWithStoppedSealing{senderWithoutRequestRanges{gateway.Router, gateway.Process}, hasLostTails},
			Oracle: gateway.Oracle, SignRecords: options.RecordSigner.SignRecords,
		})
		return h.World.RunUntil(30*time.Second, h.StartExtraSealer(gateway, options).IsReady)
	}
	// After this revocation, only the sealers in the process of stopped can seal.
	sealedOptions, unsealedOptions := newOptions("sealed"), newOptions("unsealed")
	previous := h.StartExtraSealer(stopped, sealedOptions)
	h.World.RunFor(5 * time.Second)
	require.NoError(t, h.RevokeKey(stopped, previous, h.NewSigner("checkpoints", evidence.PurposeCheckpoints)))
	h.World.RunFor(10 * time.Second)
	require.True(t, h.World.RunUntil(time.Second, h.StartExtraSealer(stopped, unsealedOptions).IsReady), "the certificates have not committed")
	stopped.Process.Kill(true)
	require.True(t, isReadyInOutage(sealedOptions), "a gateway with sealed certificates must become ready")
	require.True(t, isReadyInOutage(unsealedOptions), "the restarted gateway is unready")
	recoveredOptions := unsealedOptions
	recoveredOptions.CountExclusions = func() int { return 2 }
	require.False(t, isReadyInOutage(recoveredOptions), "a range recovery may lose the certificates")
	require.False(t, isReadyInOutage(newOptions("new")), "the keys have no certificate")
	hasLostTails = true
	require.True(t, isReadyInOutage(unsealedOptions), "the copies of the certificates take the place of their records")
	require.False(t, isReadyInOutage(recoveredOptions), "a range recovery may have given up the records of those copies")
	require.True(t, isReadyInOutage(sealedOptions), "a gateway with sealed certificates needs no tail")

	// The request ranges serve again. Only the signing key is new, and its certificate commits without a copy.
	uncopiedOptions := sealedOptions
	uncopiedOptions.RecordSigner = h.NewSigner("uncopied", evidence.PurposeRecords)
	sender, digest := &senderWithUnreadableTails{QueueingSender: gateway.Router, loop: gateway.Process}, uncopiedOptions.RecordSigner.GetCertificate().ComputeDigest()
	uncopiedOptions.Transactions = txn.NewClient(txn.Options{Loop: gateway.Process, Sender: sender, Oracle: gateway.Oracle})
	service := h.StartExtraSealer(gateway, uncopiedOptions)
	require.False(t, h.World.RunUntil(30*time.Second, service.IsReady), "the record of the certificate may be lost, and has no copy")
	result, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (txn.Result, error) {
		return eventloop.Await(task, func(done func(txn.Result, error)) { gateway.Transactions.LookUpRequest(digest, deadline, done) })
	})
	require.NoError(t, err)
	require.Equal(t, txn.OutcomeCommitted, result.Outcome)
	copies, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) ([]*sealer.CertificateCopy, error) {
		return sealer.ReadCertificateCopies(task, gateway.Transactions, []txn.Digest{digest}, deadline)
	})
	require.NoError(t, err)
	require.Empty(t, copies)
	require.False(t, isReadyInOutage(uncopiedOptions), "neither the request row, the record nor a copy is readable")
	sender.allowsRecordReads = true
	require.True(t, h.World.RunUntil(30*time.Second, service.IsReady), "the record of the certificate is readable")
}

// The derived row of the certificate outlasts the revocation, and the oracle reports no announcement of that.
func TestGatewayWithARevokedKeyStaysUnreadyInAnOutage(t *testing.T) {
	h := logharness.New(t, 9, 1)
	gateway := h.Gateways[0]
	options := sealer.Options{RecordSigner: h.NewSigner("revoked", evidence.PurposeRecords), CheckpointSigner: h.NewSigner("checkpoints", evidence.PurposeCheckpoints)}
	require.True(t, h.World.RunUntil(5*time.Second, h.StartExtraSealer(gateway, options).IsReady))
	revokeKeyWithoutAnnouncement(h, gateway, options.RecordSigner)
	h.World.RunFor(10 * time.Second)
	options.Transactions = txn.NewClient(txn.Options{Loop: gateway.Process, Sender: senderWithoutRequestRanges{gateway.Router, gateway.Process}, Oracle: gateway.Oracle})
	require.False(t, h.World.RunUntil(30*time.Second, h.StartExtraSealer(gateway, options).IsReady))
}

func TestExclusionSuspendsSigningUntilTheCertificatesAreReadAgain(t *testing.T) {
	h := logharness.New(t, 9, 1)
	gateway, exclusionCount := h.Gateways[0], 0
	// The first process has a new signing key, and the second only a new checkpoint key.
	for _, checkpointName := range []string{"checkpoints", "new checkpoints"} {
		service := h.StartExtraSealer(gateway, sealer.Options{
			RecordSigner: h.NewSigner("new", evidence.PurposeRecords), CheckpointSigner: h.NewSigner(checkpointName, evidence.PurposeCheckpoints),
			CountExclusions: func() int { return exclusionCount },
		})
		require.True(t, h.World.RunUntil(5*time.Second, service.IsReady))
		exclusionCount++
		require.False(t, service.IsReady(), "checkpoint_name=%q", checkpointName)
		require.True(t, h.World.RunUntil(2*time.Second, service.IsReady))
		h.World.RunFor(10 * time.Second)
		timestamp, _ := service.GetNewestSample()
		require.True(t, service.CanSign(timestamp))
		exclusionCount++
		require.False(t, service.CanSign(timestamp), "the gateway signs before it has read anything since the exclusion")
		service.HandleExclusion()
		require.True(t, h.World.RunUntil(10*time.Millisecond, service.IsReady), "one read of the head must suffice for sealed certificates")
	}
}

// senderWithLostRanges fails the operations on lostTables at their deadline.
type senderWithLostRanges struct {
	protocol.QueueingSender
	loop       eventloop.Loop
	lostTables []keyspace.Table
}

func (s *senderWithLostRanges) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	if slices.Contains(s.lostTables, keyspace.GetTable(operation.GetKey())) {
		s.loop.After(deadline-s.loop.Now(), func() { operation.Complete(nil, protocol.ErrDeadlineExceeded) })
	} else {
		s.QueueingSender.Send(kind, deadline, operation)
	}
}

// A revocation without its certificate would make the log invalid.
func TestCachedCertificateIsReadAgainAfterAnExclusion(t *testing.T) {
	h := logharness.New(t, 9, 1)
	gateway, exclusionCount := h.Gateways[0], 0
	sender := &senderWithLostRanges{QueueingSender: gateway.Router, loop: gateway.Process}
	options := sealer.Options{
		RecordSigner: h.NewSigner("new", evidence.PurposeRecords), CheckpointSigner: h.NewSigner("checkpoints", evidence.PurposeCheckpoints),
		CountExclusions: func() int { return exclusionCount },
		Transactions:    txn.NewClient(txn.Options{Loop: gateway.Process, Sender: sender, Oracle: gateway.Oracle}),
	}
	service := h.StartExtraSealer(gateway, options)
	require.True(t, h.World.RunUntil(5*time.Second, service.IsReady))
	readCertificate := func() error {
		_, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (*evidence.KeyChange, error) {
			return service.ReadCertificate(task, options.RecordSigner.GetKeyID(), deadline)
		})
		return err
	}
	require.NoError(t, readCertificate())
	sender.lostTables = []keyspace.Table{keyspace.TableRequest}
	require.NoError(t, readCertificate())
	exclusionCount++
	require.Error(t, readCertificate())
}

// The head of a survivor ends the suspension while the journal and the request ranges are incomplete.
func TestHeadOfASurvivorEndsTheSuspension(t *testing.T) {
	h := logharness.New(t, 9, 1)
	gateway, exclusionCount := h.Gateways[0], 0
	sender := &senderWithLostRanges{QueueingSender: gateway.Router, loop: gateway.Process}
	service := h.StartExtraSealer(gateway, sealer.Options{
		RecordSigner: h.NewSigner("new", evidence.PurposeRecords), CheckpointSigner: h.NewSigner("checkpoints", evidence.PurposeCheckpoints),
		CountExclusions: func() int { return exclusionCount }, Transactions: txn.NewClient(txn.Options{Loop: gateway.Process, Sender: sender, Oracle: gateway.Oracle}),
	})
	h.World.RunFor(10 * time.Second)
	sender.lostTables = []keyspace.Table{keyspace.TableJournal, keyspace.TableRequest}
	exclusionCount++
	require.False(t, h.World.RunUntil(20*time.Second, service.IsReady))
	_, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (sealer.JournalState, error) {
		return service.ReadJournalState(task, gateway.Transactions, deadline)
	})
	require.NoError(t, err)
	require.True(t, service.IsReady())
}
