package workload

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

const (
	maxAmount = 1000
	// zipfExponent sends about 7% of the traffic to the busiest of a million accounts.
	zipfExponent = 1.01
	// Of the reads, these shares are lookups and statement pages. The rest are balances.
	lookupShare, statementShare = 0.2, 0.2
	statementPageSize           = 10
	// recentTransferCount committed transfers per generator are the targets of retries and lookups.
	recentTransferCount = 1024
)

// AsyncClient is the part of client.Client that generates load.
type AsyncClient interface {
	PostOperationAsync(kaldenv1.Operation, func(*kaldenv1.TransferResult)) error
	ReadBalancesAsync(*kaldenv1.ReadBalancesRequest, func(*kaldenv1.ReadBalancesResponse, error)) error
	GetRequestAsync(*kaldenv1.GetRequestRequest, func(*kaldenv1.TransferResult, error)) error
	ListEntriesAsync(*kaldenv1.ListEntriesRequest, func(*kaldenv1.ListEntriesResponse, error)) error
}

// generator draws and sends one scheduler's share of a run. One goroutine calls the send methods;
// the client's goroutines handle the results.
type generator struct {
	*run
	random *rand.Rand
	zipf   *rand.Zipf
	// inFlight counts the calls without a result.
	inFlight sync.WaitGroup
	// A call that the client refuses is a miss, and is offered again as the next call. A refusal does
	// not depend on the request, and drawing a new one would take CPU time from a local cluster.
	refusedTransfer *transferCall
	refusedRead     *readCall
	// appReadCount counts the calls of drawAppRead.
	appReadCount int

	mutex      sync.Mutex
	statistics statistics
	// recent is a ring of the last committed transfers, indexed by statistics.committedCount.
	recent [recentTransferCount]transfer
}

func newGenerator(run *run, random *rand.Rand) *generator {
	return &generator{
		run: run, random: random, statistics: newStatistics(),
		zipf: rand.NewZipf(random, zipfExponent, 1, uint64(run.accounts.customerCount-1)),
	}
}

func (g *generator) drawCustomer() int32 {
	if g.mix.zipfShare == 1 || g.mix.zipfShare > 0 && g.random.Float64() < g.mix.zipfShare {
		return int32(g.zipf.Uint64())
	}
	return g.random.Int32N(int32(g.accounts.customerCount))
}

func (g *generator) drawTransfer() transfer {
	t := transfer{debitIndex: g.drawCustomer(), amount: 1 + g.random.Int64N(maxAmount)}
	binary.LittleEndian.PutUint64(t.key[:], g.random.Uint64())
	binary.LittleEndian.PutUint64(t.key[8:], g.random.Uint64())
	if g.random.Float64() < g.mix.merchantShare {
		t.creditIndex = int32(g.accounts.getMerchantIndex())
		if g.random.Float64() < g.mix.merchantDebitShare {
			t.debitIndex, t.creditIndex = t.creditIndex, t.debitIndex
		}
		return t
	}
	for t.creditIndex = g.drawCustomer(); t.creditIndex == t.debitIndex; {
		t.creditIndex = g.drawCustomer()
	}
	return t
}

// drawCommitted returns a recently committed transfer, or false if there is none yet.
func (g *generator) drawCommitted() (transfer, bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.statistics.committedCount == 0 {
		return transfer{}, false
	}
	return g.recent[g.random.Int64N(min(g.statistics.committedCount, recentTransferCount))], true
}

// transferCall holds everything that one call needs in one allocation.
type transferCall struct {
	generator *generator
	transfer
	kind      Kind
	scheduled time.Duration
	request   kaldenv1.TransferRequest
	posting   kaldenv1.Posting
	postings  [1]*kaldenv1.Posting
	callback  func(*kaldenv1.TransferResult)
	// refusal is set once the client has refused the call.
	refusal *kaldenv1.TransferResult
}

func (g *generator) drawTransferCall() *transferCall {
	call := &transferCall{generator: g, transfer: g.drawTransfer(), kind: KindTransfer}
	call.callback = call.handleResult
	switch choice := g.random.Float64(); {
	case choice < g.mix.refusalShare:
		call.kind, call.amount = KindRefusal, refusedAmount
	case choice < g.mix.refusalShare+g.mix.retryShare:
		if committed, exists := g.drawCommitted(); exists {
			call.kind, call.transfer = KindRetry, committed
		}
	}
	call.buildRequest(g.accounts)
	return call
}

// buildRequest fills c.request from c.transfer.
func (c *transferCall) buildRequest(accounts *accountSet) {
	posting := &c.posting
	posting.DebitAccountId, posting.CreditAccountId = accounts.getID(int(c.debitIndex)), accounts.getID(int(c.creditIndex))
	posting.Amount, posting.Currency = c.amount, currency
	c.postings[0] = posting
	c.request.RequestKey, c.request.Postings = c.getRequestKey(), c.postings[:]
	c.request.Reference = accounts.formatReference(c.request.RequestKey, posting.DebitAccountId, posting.CreditAccountId, c.amount)
}

// sendCalls sends one transfer, and the reads that the workload adds to it.
func (g *generator) sendCalls(scheduled time.Duration) {
	g.sendTransfer(scheduled)
	for range g.mix.readsPerTransfer {
		g.sendRead(scheduled)
	}
}

func (g *generator) sendTransfer(scheduled time.Duration) {
	call := g.refusedTransfer
	if call == nil {
		call = g.drawTransferCall()
	}
	call.scheduled, g.refusedTransfer = scheduled, nil
	g.inFlight.Add(1)
	if err := call.submitTransfer(); err != nil {
		if g.refusedTransfer = call; call.refusal == nil {
			call.refusal = client.NewNotAttemptedResult(&call.request, err)
		}
		call.handleResult(call.refusal)
	}
}

func (c *transferCall) submitTransfer() error {
	if c.generator.mix.usesHolds {
		return c.submitCardPayment()
	}
	return c.generator.client.PostOperationAsync(&c.request, c.callback)
}

func (c *transferCall) handleResult(result *kaldenv1.TransferResult) {
	g := c.generator
	var committed *transfer
	if c.kind != KindRetry {
		if g.history.recordResult(&c.transfer, result) {
			committed = &c.transfer
		}
	} else if isFinal(result) && (!c.matchesResult(result) || !result.Replayed) {
		g.history.addViolation("retry of transfer_id=%d commit_timestamp=%d has the result {%v}", c.transferID, c.commitTimestamp, result)
	}
	merchantIndex := int32(g.accounts.getMerchantIndex())
	g.finishCall(Result{
		Kind: c.kind, Scheduled: c.scheduled, IsMiss: !isFinal(result),
		IsMerchant: c.debitIndex == merchantIndex || c.creditIndex == merchantIndex,
		Request:    &c.request, Transfer: result,
	}, committed)
}

// readCall is a drawn read.
type readCall struct {
	result Result
	// subject is the account ID or the request key.
	subject string
	submit  func() error
}

func (g *generator) sendRead(scheduled time.Duration) {
	call := g.refusedRead
	if call == nil {
		call = g.drawReadCall()
	}
	call.result.Scheduled, g.refusedRead = scheduled, nil
	g.inFlight.Add(1)
	if err := call.submit(); err != nil {
		g.refusedRead = call
		g.finishRead(call, nil, false, err)
	}
}

func (g *generator) drawReadCall() *readCall {
	if g.mix.isApp {
		return g.drawAppRead()
	}
	choice := g.random.Float64()
	if choice < lookupShare {
		if committed, exists := g.drawCommitted(); exists {
			call := &readCall{result: Result{Kind: KindLookup}, subject: committed.getRequestKey()}
			return prepareRead(g, call, AsyncClient.GetRequestAsync, &kaldenv1.GetRequestRequest{RequestKey: call.subject}, committed.matchesResult)
		}
	}
	accountIndex := g.drawReadAccount()
	if choice >= 1-statementShare {
		return g.preparePageRead(pageRead{kind: KindStatement, accountIndex: accountIndex, pageSize: statementPageSize})
	}
	return g.prepareBalanceRead(accountIndex)
}

func (g *generator) drawReadAccount() int32 {
	if g.random.Float64() < g.mix.merchantShare {
		return int32(g.accounts.getMerchantIndex())
	}
	return g.drawCustomer()
}

func (g *generator) newAccountRead(kind Kind, accountIndex int32) *readCall {
	return &readCall{result: Result{Kind: kind, IsMerchant: int(accountIndex) == g.accounts.getMerchantIndex()}, subject: g.accounts.getID(int(accountIndex))}
}

func (g *generator) prepareBalanceRead(accountIndex int32) *readCall {
	call := g.newAccountRead(KindBalance, accountIndex)
	request := &kaldenv1.ReadBalancesRequest{AccountIds: []string{call.subject}}
	return prepareRead(g, call, AsyncClient.ReadBalancesAsync, request, func(response *kaldenv1.ReadBalancesResponse) bool {
		// Every account is funded far above what a run can spend.
		return len(response.Balances) == 1 && response.Balances[0].Balance > 0
	})
}

// prepareRead sets call.submit to send request with method, and returns call.
func prepareRead[Request, Response any](g *generator, call *readCall,
	method func(AsyncClient, Request, func(Response, error)) error, request Request, isCorrect func(Response) bool,
) *readCall {
	callback := func(response Response, err error) {
		g.finishRead(call, response, err == nil && isCorrect(response), err)
	}
	call.submit = func() error { return method(g.client, request, callback) }
	return call
}

func (g *generator) finishRead(call *readCall, response any, isCorrect bool, err error) {
	result := call.result
	result.IsMiss, result.Err = err != nil, err
	if !isCorrect && !isTransient(err) {
		g.history.addViolation("%s read of %q returned {%v} with error %v", result.Kind, call.subject, response, err)
	}
	g.finishCall(result, nil)
}

// finishCall records a call's result. committed is set if the call committed a new transfer.
func (g *generator) finishCall(result Result, committed *transfer) {
	defer g.inFlight.Done()
	result.Completed = g.getElapsedTime()
	g.markAcknowledgement(&result)
	g.mutex.Lock()
	if committed != nil {
		g.recent[g.statistics.committedCount%recentTransferCount] = *committed
		g.statistics.committedCount++
	}
	g.statistics.addResult(&g.load, &result)
	g.mutex.Unlock()
	if g.load.OnResult != nil {
		g.load.OnResult(result)
	}
}
