package unary

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/provision"
)

// BenchmarkMerchantPages reads a merchant's statement backward in pages of 1,000 entries, beside 25,000 transfers/s
// of which 12% pay that merchant. Use -benchtime 1x.
func BenchmarkMerchantPages(b *testing.B) {
	const transferRate, batchSize, merchantCountPerBatch, pageSize = 25_000, 25, 3, 1000
	g := findGateway(b, prepareCluster(b, 1, 8, 0), 0, provision.AdminCredential)
	opened, merchantID := g.openClient(b), getAccountID(0)
	postTransfers := func() (committedCount int) {
		transfers := buildTransfers(batchSize).Transfers
		for index, transfer := range transfers {
			if transfer.Reference = transfer.RequestKey[2:]; index < merchantCountPerBatch {
				transfer.Postings[0].DebitAccountId, transfer.Postings[0].CreditAccountId = getAccountID(1+rand.IntN(accountCount-1)), merchantID
			}
		}
		for _, result := range opened.PostTransfers(b.Context(), transfers) {
			committedCount += countSuccess(result.Outcome == kaldenv1.Outcome_COMMITTED)
		}
		return committedCount
	}
	var previousPage atomic.Pointer[kaldenv1.ListEntriesResponse]
	readPage := func() int {
		page, _ := opened.Ledger.ListEntries(g.ctx, &kaldenv1.ListEntriesRequest{Id: merchantID, PageSize: pageSize, Descending: true, PageToken: previousPage.Load().GetNextPageToken()})
		previousPage.Store(page)
		return countSuccess(len(page.GetEntries()) > 0 && page.Entries[0].Reference != "")
	}
	offerLoad(transferRate, batchSize, *loadDuration, postTransfers, new(atomic.Int64))
	for _, pageRate := range []int{1, 1000, 2000} {
		b.Run(fmt.Sprint(pageRate), func(b *testing.B) {
			var transfers sync.WaitGroup
			transfers.Go(func() { measureLatency(b, transferRate, batchSize, *loadDuration, postTransfers) })
			var pageCount atomic.Int64
			latencies := offerLoad(pageRate, 1, *loadDuration, readPage, &pageCount)
			transfers.Wait()
			b.ReportMetric(float64(pageCount.Load())/b.Elapsed().Seconds(), "pages/s")
			b.ReportMetric(getP99Milliseconds(latencies), "page-p99-ms")
		})
	}
}
