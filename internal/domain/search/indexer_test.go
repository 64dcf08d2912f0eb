package search_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/search"
	"github.com/kalden/kalden/internal/network/protocol"
)

// newService returns another Service of f.gateway, whose calls to placement and to ranges pass sender.
func (f *fixture) newService(sender protocol.Sender) *search.Service {
	g := f.gateway
	return search.New(search.Options{Loop: g.Process, Logger: slog.New(slog.DiscardHandler), Sender: sender, Transactions: g.Transactions, Sealer: g.Sealer, History: g.History})
}

// archivelessSender fails each operation on the archive.
type archivelessSender struct{ protocol.Sender }

func (s archivelessSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	if keyspace.IsArchiveKey(operation.GetKey()) {
		operation.Complete(nil, protocol.ErrDeadlineExceeded)
	} else {
		s.Sender.Send(kind, deadline, operation)
	}
}

func TestIndexerNeedsNoMajorityOfTheArchive(t *testing.T) {
	f := newFixture(t)
	startIndexing(f.Gateways[1])
	runQuery(f, search.NewTrialBalanceQuery, &kaldenv1.GetTrialBalanceRequest{})
	f.Gateways[1].Process.Kill(true)
	f.gateway.Process.Post(f.newService(archivelessSender{f.gateway.Router}).StartIndexing)
	runCall(f, newTransferCall("later", "E2E", 10))
	require.Len(t, runQuery(f, search.NewTransfersQuery, &kaldenv1.ListTransfersRequest{ExternalId: "E2E"}).Transfers, 1)
}
