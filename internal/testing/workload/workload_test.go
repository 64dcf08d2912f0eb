package workload

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// fakeLedger answers correctly and at once, unless its hook changes the result or the delay.
type fakeLedger struct {
	hook func(result *kaldenv1.TransferResult) time.Duration

	mutex      sync.Mutex
	timestamps map[string]uint64
}

func (l *fakeLedger) getResult(requestKey string) *kaldenv1.TransferResult {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	timestamp, exists := l.timestamps[requestKey]
	if !exists {
		timestamp = uint64(len(l.timestamps) + 1)
		l.timestamps[requestKey] = timestamp
	}
	return &kaldenv1.TransferResult{Outcome: kaldenv1.Outcome_COMMITTED, TransferId: timestamp, CommitTimestamp: timestamp + 1, Replayed: exists}
}

func (l *fakeLedger) PostOperationAsync(request kaldenv1.Operation, callback func(*kaldenv1.TransferResult)) error {
	result := &kaldenv1.TransferResult{Outcome: kaldenv1.Outcome_REFUSED, Reason: kaldenv1.Reason_INSUFFICIENT_FUNDS}
	if transfer, isTransfer := request.(*kaldenv1.TransferRequest); !isTransfer || transfer.Postings[0].Amount <= fundingAmount {
		result = l.getResult(request.GetRequestKey())
	}
	time.AfterFunc(l.hook(result), func() { callback(result) })
	return nil
}

func (l *fakeLedger) GetRequestAsync(request *kaldenv1.GetRequestRequest, callback func(*kaldenv1.TransferResult, error)) error {
	callback(l.getResult(request.RequestKey), nil)
	return nil
}

func (*fakeLedger) ReadBalancesAsync(_ *kaldenv1.ReadBalancesRequest, callback func(*kaldenv1.ReadBalancesResponse, error)) error {
	callback(&kaldenv1.ReadBalancesResponse{Balances: []*kaldenv1.Balance{{Balance: fundingAmount}}}, nil)
	return nil
}

func (*fakeLedger) ListEntriesAsync(_ *kaldenv1.ListEntriesRequest, callback func(*kaldenv1.ListEntriesResponse, error)) error {
	callback(&kaldenv1.ListEntriesResponse{Entries: []*kaldenv1.Entry{{SequenceNumber: 1}}}, nil)
	return nil
}

func newRun(cluster AsyncClient, workload string, accountCount int, load Load) *run {
	return newRunWithOptions(cluster, Options{Workload: workload, AccountCount: accountCount, IsAmountsOnly: true}, load)
}

func newRunWithOptions(cluster AsyncClient, options Options, load Load) *run {
	options.EvidenceSampleSize = 100
	acknowledged := newHistory(options)
	return &run{client: cluster, mix: options.getMix(), accounts: acknowledged.accounts, history: acknowledged, load: load}
}

// runFakeLoad runs load on a simulated clock. hook gets the time since the start.
func runFakeLoad(t *testing.T, workload string, load Load, hook func(time.Duration, *kaldenv1.TransferResult) time.Duration) (report *Report, recorded *history) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		r := newRun(&fakeLedger{
			timestamps: map[string]uint64{},
			hook:       func(result *kaldenv1.TransferResult) time.Duration { return hook(time.Since(start), result) },
		}, workload, 1000, load)
		var err error
		report, err = r.executeLoad(t.Context(), false, func(string, int64, int64) {})
		require.NoError(t, err)
		recorded = r.history
	})
	return report, recorded
}

func TestWorkloadsHaveTheSpecifiedTraffic(t *testing.T) {
	const transferCount = 20_000
	for workload, expected := range map[string]map[string]float64{
		"mixed":   {"merchant": 0.12, "merchant debit": 0.012, "retry": 0.01, "refusal": 0.01, "read": 2},
		"peak":    {"merchant": 0.12},
		"uniform": {},
		"hot":     {"merchant": 1, "merchant debit": 0.5},
	} {
		var mutex sync.Mutex
		shares := map[string]float64{}
		merchantID := newAccountSet(Options{AccountCount: 1000}).merchantID
		load := Load{Rate: transferCount, Duration: time.Second, OnResult: func(result Result) {
			mutex.Lock()
			defer mutex.Unlock()
			for name, applies := range map[string]bool{
				"merchant":       result.Request != nil && result.IsMerchant,
				"merchant debit": result.Request != nil && result.Request.Postings[0].DebitAccountId == merchantID,
				"retry":          result.Kind == KindRetry, "refusal": result.Kind == KindRefusal, "read": result.Request == nil,
			} {
				if applies {
					shares[name] += 1.0 / transferCount
				}
			}
		}}
		report, recorded := runFakeLoad(t, workload, load, func(time.Duration, *kaldenv1.TransferResult) time.Duration { return 0 })
		require.Empty(t, recorded.violations)
		require.True(t, report.IsSustained)
		require.Len(t, shares, len(expected), workload)
		for name, share := range expected {
			// Six standard deviations of the rarest class, and more for the others.
			require.InDelta(t, share, shares[name], 0.004+share*0.08, "%s: %s", workload, name)
		}
		require.LessOrEqual(t, len(recorded.sample), 2*recorded.sampleSize)
		require.Greater(t, len(recorded.getSample()), recorded.sampleSize/2)
	}
}

func TestStallCountsFromTheScheduledTime(t *testing.T) {
	load := Load{Rate: 1000, Warmup: time.Second, Duration: 4 * time.Second, TimelineInterval: time.Second}
	report, _ := runFakeLoad(t, "hot", load, func(now time.Duration, _ *kaldenv1.TransferResult) time.Duration {
		if now == 2*time.Second {
			time.Sleep(300 * time.Millisecond) // Blocks the scheduler, as a closed-loop client would be.
		}
		return 2 * time.Millisecond
	})
	require.InEpsilon(t, 2, report.P50, quantileAccuracy*2)
	require.InEpsilon(t, 262, report.P99, quantileAccuracy*2)
	require.Equal(t, 302.0, report.Max)
	require.InDelta(t, 301, report.LongestGapMilliseconds, 1)
	require.Equal(t, report.LongestGapMilliseconds, report.LongestMerchantGapMilliseconds)
	require.InDelta(t, 1000, report.TransfersPerSecond, 1)
	require.False(t, report.IsSustained)
	require.Len(t, report.Timeline, 4)
	require.Equal(t, 302.0, report.Timeline[1].Max)
	require.Less(t, report.Timeline[2].Max, 3.0)
}

func TestRampRaisesTheRateBeforeTheMeasurement(t *testing.T) {
	load := Load{Rate: 1000, Ramp: 4 * time.Second, Warmup: time.Second, Duration: 2 * time.Second, TimelineInterval: 2 * time.Second}
	report, _ := runFakeLoad(t, "uniform", load, func(now time.Duration, _ *kaldenv1.TransferResult) time.Duration {
		if now < time.Second {
			return 5 * time.Millisecond
		}
		return 0
	})
	require.Zero(t, report.Max)
	require.InDelta(t, 1000, report.TransfersPerSecond, 1)
	require.Len(t, report.Timeline, 4)
	require.Equal(t, 5.0, report.Timeline[0].Max)
	for index, expectedRate := range []float64{125, 500, 937.5, 1000} {
		require.Equal(t, float64(2*index-6), report.Timeline[index].StartSeconds)
		require.InDelta(t, expectedRate, report.Timeline[index].TransfersPerSecond, 2)
	}
}

func TestFastRefusalsForOverloadAreMisses(t *testing.T) {
	report, recorded := runFakeLoad(t, "uniform", Load{Rate: 1000, Duration: time.Second}, func(_ time.Duration, result *kaldenv1.TransferResult) time.Duration {
		switch result.TransferId % 100 {
		case 1:
			result.Outcome = kaldenv1.Outcome_NOT_ATTEMPTED
		case 2:
			result.Outcome = kaldenv1.Outcome_UNKNOWN
		}
		return 0
	})
	require.Equal(t, int64(20), report.ErrorCount)
	require.Equal(t, 980.0, report.TransfersPerSecond)
	require.InEpsilon(t, convertToMilliseconds(missLatency), report.P99, quantileAccuracy*2)
	require.False(t, report.IsSustained)
	require.Len(t, recorded.unsettled, 10)
}

// refusingLedger refuses two of three transfers, and two of three balance reads, in the client.
type refusingLedger struct {
	*fakeLedger
	transferCount, readCount int
}

var errRefused = status.Error(codes.ResourceExhausted, "refused")

func (l *refusingLedger) PostOperationAsync(request kaldenv1.Operation, callback func(*kaldenv1.TransferResult)) error {
	if l.transferCount++; l.transferCount%3 != 0 {
		return errRefused
	}
	return l.fakeLedger.PostOperationAsync(request, callback)
}

func (l *refusingLedger) ReadBalancesAsync(request *kaldenv1.ReadBalancesRequest, callback func(*kaldenv1.ReadBalancesResponse, error)) error {
	if l.readCount++; l.readCount%3 != 0 {
		return errRefused
	}
	return l.fakeLedger.ReadBalancesAsync(request, callback)
}

func TestEachRefusalInClientIsOneMiss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := &refusingLedger{fakeLedger: &fakeLedger{timestamps: map[string]uint64{}, hook: func(*kaldenv1.TransferResult) time.Duration { return 0 }}}
		r := newRun(ledger, "mixed", 1000, Load{Rate: 3000, Duration: time.Second})
		report, err := r.executeLoad(t.Context(), false, func(string, int64, int64) {})
		require.NoError(t, err)
		require.Empty(t, r.history.violations)
		require.Equal(t, 3000, ledger.transferCount)
		require.EqualValues(t, 1000, report.TransfersPerSecond)
		require.EqualValues(t, 2000+ledger.readCount-ledger.readCount/3, report.ErrorCount)
		require.EqualValues(t, 9000, report.TransfersPerSecond+report.ReadsPerSecond+float64(report.ErrorCount))
	})
}

func TestWrongAnswersAreViolations(t *testing.T) {
	for expected, corrupt := range map[string]func(*kaldenv1.TransferResult){
		"retry of":          func(result *kaldenv1.TransferResult) { result.Replayed = false },
		"overdraws":         func(result *kaldenv1.TransferResult) { result.Outcome = kaldenv1.Outcome_COMMITTED },
		"unexpected result": func(result *kaldenv1.TransferResult) { result.Reason = kaldenv1.Reason_ACCOUNT_NOT_FOUND },
		"lookup read":       func(result *kaldenv1.TransferResult) { result.CommitTimestamp++ },
	} {
		_, recorded := runFakeLoad(t, "mixed", Load{Rate: 3000, Duration: time.Second}, func(_ time.Duration, result *kaldenv1.TransferResult) time.Duration {
			corrupt(result)
			return 0
		})
		require.Contains(t, recorded.violations[0], expected)
	}
}

func TestCheckEvidenceRejectsEveryMismatch(t *testing.T) {
	accounts := newAccountSet(Options{AccountCount: minAccountCount})
	acknowledged := transfer{key: [16]byte{1}, debitIndex: 1, creditIndex: 2, amount: 30, transferID: 40, commitTimestamp: 50}
	signer := evidence.CertifyKey(evidence.DeriveKey("root"), evidence.DeriveKey("gateway"), evidence.PurposeRecords, "gateway")
	record := evidence.AppendTransfer(nil,
		&evidence.Header{KeyID: signer.GetKeyID(), TransferID: 40, Caller: "app", RequestDigest: evidence.ComputeRequestDigest("app", acknowledged.getRequestKey())},
		&evidence.Transfer{Postings: []evidence.Posting{{DebitAccountID: accounts.getID(1), CreditAccountID: accounts.getID(2), Amount: 30, Currency: currency}}})
	signed, err := evidence.ParseSigned(signer.SignRecords([][]byte{record})[0])
	require.NoError(t, err)
	response := &kaldenv1.TransferEvidence{Record: signed.Record, Signature: signed.Signature, CommitTimestamp: 50}
	publicKey := signer.GetCertificate().PublicKey

	require.NoError(t, checkEvidence(accounts, &acknowledged, response, publicKey))
	require.ErrorContains(t, checkEvidence(accounts, &acknowledged, response, signer.GetCertificate().RootKey), "signature")
	for index, change := range []func(*transfer){
		func(t *transfer) { t.key[0]++ }, func(t *transfer) { t.debitIndex++ }, func(t *transfer) { t.creditIndex++ },
		func(t *transfer) { t.amount++ }, func(t *transfer) { t.transferID++ }, func(t *transfer) { t.commitTimestamp++ },
	} {
		changed := acknowledged
		change(&changed)
		require.Error(t, checkEvidence(accounts, &changed, response, publicKey), "change %d", index)
	}
	accounts.hasReferences = true
	require.ErrorContains(t, checkEvidence(accounts, &acknowledged, response, publicKey), `reference=""`)
}

func TestSearchFindsTheSustainedRate(t *testing.T) {
	for _, capacity := range []float64{5, 300, 8000, 230_000} {
		report, err := searchRate(Load{Duration: time.Minute}, func(load Load) (*Report, error) {
			// Short runs miss the compactions, and reach a higher rate.
			isSustained := load.Rate <= capacity || (load.Duration < time.Minute && load.Rate <= 1.3*capacity)
			return &Report{Rate: load.Rate, DurationSeconds: load.Duration.Seconds(), IsSustained: isSustained}, nil
		})
		require.NoError(t, err)
		require.Equal(t, 60.0, report.DurationSeconds)
		require.Equal(t, capacity >= minSearchRate, report.IsSustained)
		require.GreaterOrEqual(t, report.Rate, capacity*confirmationStep)
		require.Less(t, len(report.Probes), 20)
	}
}

// instantLedger commits every transfer within the call.
type instantLedger struct {
	AsyncClient
	result *kaldenv1.TransferResult
}

func (l instantLedger) PostOperationAsync(_ kaldenv1.Operation, callback func(*kaldenv1.TransferResult)) error {
	callback(l.result)
	return nil
}

// BenchmarkGenerator measures the cost of one `peak` transfer in the generator alone.
func BenchmarkGenerator(b *testing.B) {
	ledger := instantLedger{result: &kaldenv1.TransferResult{Outcome: kaldenv1.Outcome_COMMITTED, TransferId: 1, CommitTimestamp: 2}}
	r := newRun(ledger, "peak", 1_000_000, Load{Duration: time.Hour})
	r.anyCommits, r.merchantCommits, r.startTime = newActivityMap(time.Hour), newActivityMap(time.Hour), time.Now()
	r.getElapsedTime = func() time.Duration { return time.Since(r.startTime) }
	g := newGenerator(r, rand.New(rand.NewPCG(1, 2)))
	b.ReportAllocs()
	for b.Loop() {
		g.sendTransfer(0)
	}
}
