package proofs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/proofs"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugEarlierExportRevealsLaterSalts(t *testing.T) {
	knownbug.ExpectFailure(t, "the state secret is never rotated, so an export's holder can test guesses against later proofs", func(t *testing.T) {
		h := newHarness(t, 1)
		h.publishState(proofs.Request{})
		export, err := runTask(h, func(task *eventloop.Task, deadline time.Duration) (sealer.LeafPage, error) {
			return h.gateway.Sealer.ReadLeaves(task, 0, evidence.BundleSize, deadline)
		})
		require.NoError(t, err)
		h.publishState(proofs.Request{})
		h.postPayments(1)
		h.publishState(proofs.Request{})
		_, entries, err := h.proveStatement(proofs.Query{AccountID: "merchant"})
		require.NoError(t, err)
		later := &evidence.Record{Header: evidence.Header{TransferID: entries[0].TransferID}}
		for _, data := range export.Leaves {
			leaf, err := evidence.ParseLeaf(data)
			require.NoError(t, err)
			secret := statetree.Secret(leaf.Salt)
			require.NotEqual(t, entries[0].Salt, secret.NewEntry(later, "merchant", 0).Salt, "a record of type=%s gives the salt of a later entry", leaf.Type)
		}
	})
}
