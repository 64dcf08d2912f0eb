package proofs_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/proofs"
	"github.com/kalden/kalden/internal/network/protocol"
)

// requireExternalIDs proves the merchant's whole statement, and a part whose proof needs stored chunks.
func (h *harness) requireExternalIDs(isCovered bool) {
	h.t.Helper()
	header, entries, err := h.proveStatement(proofs.Query{AccountID: "merchant"})
	require.NoError(h.t, err)
	require.Equal(h.t, isCovered, header.CoversExternalIDs())
	require.Len(h.t, entries, h.transferCount)
	for _, entry := range entries {
		expected := strings.Replace(entry.Reference, "order ", "E2E-", 1)
		if !isCovered || entry.CounterpartyAccountIDs[0] == "customer-0" {
			expected = ""
		}
		require.Equal(h.t, expected, entry.ExternalID)
	}
	_, part, err := h.proveStatement(proofs.Query{AccountID: "merchant", MinTimestamp: entries[300].CommitTimestamp, MaxTimestamp: entries[301].CommitTimestamp})
	require.NoError(h.t, err)
	require.Equal(h.t, entries[300:302], part)
}

func (h *harness) commitFirstTree() {
	_, err := runTask(h, h.gateway.Proofs.CommitFirstTree)
	require.NoError(h.t, err)
}

func TestProofCoversExternalIDs(t *testing.T) {
	h := newHarness(t, 1)
	h.hasExternalIDs = true
	for range 2 {
		h.postPayments(600)
		h.publishState(proofs.Request{})
		h.requireExternalIDs(true)
	}
	header, _, err := h.proveStatement(proofs.Query{AccountID: "customer-0"})
	require.NoError(t, err)
	require.Equal(t, statetree.Format, header.Format, "the account has no external ID")
	require.Equal(t, 2, h.countVerifiedRoots())
}

// slowSecondTreeSender delays each operation on a row of the second tree, and counts the reads of records.
type slowSecondTreeSender struct {
	protocol.QueueingSender
	loop      eventloop.Loop
	readCount int
}

func (s *slowSecondTreeSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	key := operation.GetKey()
	if keyspace.GetTable(key) == keyspace.TableEvidence {
		s.readCount++
	}
	if keyspace.IsDerivedKey(key) && key[len(keyspace.AppendDerivedKey(nil, nil))] > proofs.ExternalIDKindOffset {
		s.loop.After(100*time.Millisecond, func() { s.QueueingSender.Send(kind, deadline, operation) })
	} else {
		s.QueueingSender.Send(kind, deadline, operation)
	}
}

// The catch-up takes longer than the interval between two roots, and longer than a root.
func TestRootsContinueWhileEarlierExternalIDsAreHashed(t *testing.T) {
	h := newHarness(t, 2)
	h.hasExternalIDs = true
	h.postPayments(600)
	h.commitFirstTree()
	h.requireExternalIDs(false)
	sender := &slowSecondTreeSender{QueueingSender: h.gateway.Router, loop: h.gateway.Process}
	h.replaceSender(sender)
	h.gateway.Process.Post(h.gateway.Proofs.StartPolling)
	for range 3 {
		h.World.RunFor(6 * time.Second)
		h.postPayments(10)
		startTime := h.World.Now()
		h.publishState(proofs.Request{})
		require.Less(t, h.World.Now()-startTime, 5*time.Second)
		h.requireExternalIDs(false)
	}
	require.True(t, h.World.RunUntil(time.Minute, h.gateway.Proofs.IsCaughtUp))
	h.postPayments(10)
	h.publishState(proofs.Request{})
	h.requireExternalIDs(true)
	require.Less(t, sender.readCount, 3*h.transferCount, "a catch-up has read the entries of stored pages again")
	require.Equal(t, 5, h.countVerifiedRoots())
}

func TestSecondTreeContinuesAfterRootsOfThePreviousRelease(t *testing.T) {
	for rootCount := 1; rootCount <= 3; rootCount++ {
		t.Run(fmt.Sprint(rootCount), func(t *testing.T) {
			h := newHarness(t, 3)
			h.hasExternalIDs = true
			h.postPayments(400)
			h.publishState(proofs.Request{})
			for range rootCount {
				h.postPayments(150)
				h.commitFirstTree()
				h.requireExternalIDs(false)
			}
			h.gateway.Process.Post(h.gateway.Proofs.StartPolling)
			require.True(t, h.World.RunUntil(time.Minute, h.gateway.Proofs.IsCaughtUp))
			h.publishState(proofs.Request{})
			h.requireExternalIDs(true)
			require.Equal(t, rootCount+2, h.countVerifiedRoots())
		})
	}
}
