package workload

// DefaultAppAccountCount is the number of customers with which the workload app is specified.
const DefaultAppAccountCount = 200_000

const (
	// appReadsPerTransfer reads are two balances and one statement page.
	appReadsPerTransfer = 3
	appPageSize         = 25
	// Of the first pages, activePageShare are of an account of a recent transfer, and nextPageShare are followed by their next.
	activePageShare, nextPageShare = 0.7, 0.05
	// minAppEntriesPerPage is the least Report.EntriesPerPage of a sustained run.
	minAppEntriesPerPage = 20
)

func (g *generator) drawAppRead() *readCall {
	if g.appReadCount++; g.appReadCount%appReadsPerTransfer != 0 {
		return g.prepareBalanceRead(g.drawReadAccount())
	}
	return g.preparePageRead(pageRead{kind: KindStatement, accountIndex: g.drawPageAccount(), pageSize: appPageSize, shouldReadNextPage: g.random.Float64() < nextPageShare})
}

// drawPageAccount returns the merchant or an aged customer.
func (g *generator) drawPageAccount() int32 {
	agedCount := int32(g.accounts.agedCount)
	if g.random.Float64() < activePageShare {
		if committed, exists := g.drawCommitted(); exists {
			index := [...]int32{committed.debitIndex, committed.creditIndex}[g.random.IntN(2)]
			if int(index) == g.accounts.getMerchantIndex() {
				return index
			}
			// Drawing again until the customer is aged would favour the first ones, whose pages are cached.
			return index % agedCount
		}
	}
	return g.random.Int32N(agedCount)
}
