package unary

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const (
	// The first historyAccountCount accounts have historyLength entries each.
	historyAccountCount, historyLength = 50, 1000
	// streamBatchSize is the number of pages in one message of newStreamPageCall.
	streamBatchSize = 20
)

// postHistory returns the IDs of its transfers once they are sealed.
func (g *gateway) postHistory(b testing.TB) (transferIDs []uint64) {
	opened := g.openClient(b)
	for range historyAccountCount * historyLength / maxBatchSize {
		transfers := buildTransfers(maxBatchSize).Transfers
		for index, transfer := range transfers {
			transfer.Reference = fmt.Sprint("Invoice ", index)
			transfer.Postings[0].DebitAccountId, transfer.Postings[0].CreditAccountId = getAccountID(historyAccountCount+index), getAccountID(index%historyAccountCount)
		}
		for _, result := range opened.PostTransfers(b.Context(), transfers) {
			require.Equal(b, kaldenv1.Outcome_COMMITTED, result.Outcome, result.Message)
			transferIDs = append(transferIDs, result.TransferId)
		}
	}
	_, err := opened.Evidence.GetCheckpoint(b.Context(), &kaldenv1.GetCheckpointRequest{Wait: true})
	require.NoError(b, err)
	return transferIDs
}

func buildPageRequest(pageSize int) *kaldenv1.ListEntriesRequest {
	return &kaldenv1.ListEntriesRequest{Id: getAccountID(rand.IntN(historyAccountCount)), PageSize: int32(pageSize), Descending: true}
}

func countSuccess(isSuccess bool) int {
	if isSuccess {
		return 1
	}
	return 0
}

// newGetCall sends a GET for each result of getPath over HTTP/1.1, and discards the body.
func (g *gateway) newGetCall(b testing.TB, getPath func() string) call {
	transports := g.openTransports(b, false)
	return func() int {
		response, err := transports[rand.IntN(connectionCount)].RoundTrip(g.buildHTTPRequest(http.MethodGet, getPath(), nil))
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		return countSuccess(err == nil && response.StatusCode == http.StatusOK)
	}
}

func formatPagePath(accountID string, pageSize int) string {
	return fmt.Sprintf("/v1/accounts/%s/entries?descending=true&page_size=%d", accountID, pageSize)
}

func (g *gateway) newJSONPageCall(b testing.TB, pageSize int) call {
	return g.newGetCall(b, func() string { return formatPagePath(getAccountID(rand.IntN(historyAccountCount)), pageSize) })
}

func (g *gateway) newLedgerPageCall(pageSize int, ledgers ...kaldenv1.LedgerClient) call {
	return func() int {
		page, _ := ledgers[rand.IntN(len(ledgers))].ListEntries(g.ctx, buildPageRequest(pageSize))
		return countSuccess(len(page.GetEntries()) == pageSize)
	}
}

// newStreamPageCall sends one message on a stream of a stock client, which unlike the Go client neither repeats nor withholds a refused read.
func (g *gateway) newStreamPageCall(b testing.TB, pageSize int) call {
	stream, err := g.dialGRPC(b, g.grpcAddress).StreamReads(g.ctx)
	require.NoError(b, err)
	var resultsByID sync.Map
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
			for _, result := range response.Results {
				results, _ := resultsByID.Load(result.ItemId)
				results.(chan int) <- countSuccess(len(result.GetEntries().GetEntries()) == pageSize)
			}
		}
	}()
	var sendMutex sync.Mutex
	return func() (pageCount int) {
		id, results, message := rand.Uint64(), make(chan int, streamBatchSize), &kaldenv1.StreamReadsRequest{}
		for range streamBatchSize {
			message.Items = append(message.Items, &kaldenv1.ReadItem{ItemId: id, Request: &kaldenv1.ReadItem_ListEntries{ListEntries: buildPageRequest(pageSize)}})
		}
		resultsByID.Store(id, results)
		defer resultsByID.Delete(id)
		sendMutex.Lock()
		_ = stream.Send(message) // A failure ends the stream.
		sendMutex.Unlock()
		for range streamBatchSize {
			select {
			case count := <-results:
				pageCount += count
			case <-ended:
			}
		}
		return pageCount
	}
}

// readKind is one way to read. transferIDs is the result of postHistory.
type readKind struct {
	name      string
	batchSize int
	// clientCount closed loops reach the capacity.
	clientCount int
	newCall     func(b testing.TB, g *gateway) call
}

func listReadKinds(transferIDs []uint64) []readKind {
	return []readKind{
		{"stream-pages", streamBatchSize, 64, func(b testing.TB, g *gateway) call { return g.newStreamPageCall(b, 25) }},
		{"json-pages", 1, 256, func(b testing.TB, g *gateway) call { return g.newJSONPageCall(b, 25) }},
		{"large-pages", 1, 32, func(b testing.TB, g *gateway) call { return g.newJSONPageCall(b, historyLength) }},
		{"feeds", 1, 16, func(b testing.TB, g *gateway) call {
			return g.newGetCall(b, func() string {
				return fmt.Sprint("/v1/feed?page_size=1000&start_index=", 1+rand.IntN(len(transferIDs)))
			})
		}},
		{"receipts", 1, 256, func(b testing.TB, g *gateway) call {
			return g.newGetCall(b, func() string {
				return fmt.Sprintf("/v1/transfers/%d/receipt", transferIDs[rand.IntN(len(transferIDs))])
			})
		}},
	}
}
