package workload

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const (
	// refusedAmount exceeds every balance, and overflows none.
	refusedAmount = 1 << 60
	// maxReportedViolations bounds the messages that are kept; all violations are counted.
	maxReportedViolations = 20
	// requestKeyLength is the length of transfer.key in base64.
	requestKeyLength = 22
)

// transfer is a generated transfer, and its result once it has committed. It holds no pointer.
type transfer struct {
	// key is uniformly random.
	key                         [16]byte
	debitIndex, creditIndex     int32
	amount                      int64
	transferID, commitTimestamp uint64
}

func (t *transfer) getRequestKey() string {
	var text [requestKeyLength]byte
	base64.RawURLEncoding.Encode(text[:], t.key[:])
	return string(text[:])
}

// getSampleRank orders transfers at random.
func (t *transfer) getSampleRank() uint64 { return binary.LittleEndian.Uint64(t.key[:]) }

// matchesResult reports whether result repeats the outcome of the committed transfer.
func (t *transfer) matchesResult(result *kaldenv1.TransferResult) bool {
	return result.Outcome == kaldenv1.Outcome_COMMITTED && result.TransferId == t.transferID && result.CommitTimestamp == t.commitTimestamp
}

func isFinal(result *kaldenv1.TransferResult) bool {
	switch result.Outcome {
	case kaldenv1.Outcome_COMMITTED, kaldenv1.Outcome_REFUSED, kaldenv1.Outcome_CANCELLED, kaldenv1.Outcome_INVALID:
		return true
	}
	return false
}

// history is what the cluster has acknowledged. Only its unsettled transfers grow with the load.
// It is safe for concurrent use.
type history struct {
	accounts   *accountSet
	sampleSize int
	// The sample is the sampleSize committed transfers of lowest rank. It holds those up to maxSampleRank.
	maxSampleRank atomic.Uint64
	// commits is nil unless the workload reads the details of entries.
	commits commitTable
	// checkedEntryCount counts the entries of pages that were compared with a sent transfer.
	checkedEntryCount atomic.Int64

	mutex  sync.Mutex
	sample []transfer
	// unsettled transfers have the outcome UNKNOWN.
	unsettled []transfer
	// committedCount lags during a run, whose generators count for themselves.
	committedCount, settledCount int64
	violationCount               int64
	violations                   []string
}

func newHistory(options Options) *history {
	h := &history{accounts: newAccountSet(options), sampleSize: options.EvidenceSampleSize, violations: []string{}}
	if options.getMix().readsPerTransfer > 0 && !options.IsAmountsOnly {
		h.commits = make(commitTable, 1<<commitTableBits)
	}
	h.maxSampleRank.Store(math.MaxUint64)
	return h
}

// recordResult takes the result of a transfer's first call, and reports whether it committed.
func (h *history) recordResult(t *transfer, result *kaldenv1.TransferResult) (isCommitted bool) {
	switch {
	case result.Outcome == kaldenv1.Outcome_COMMITTED:
		h.recordCommit(t, result)
		return true
	case result.Outcome == kaldenv1.Outcome_NOT_ATTEMPTED:
		// If it did move money, the balances will show it.
	case result.Outcome == kaldenv1.Outcome_UNKNOWN:
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.unsettled = append(h.unsettled, *t)
	case t.amount != refusedAmount || result.Reason != kaldenv1.Reason_INSUFFICIENT_FUNDS || result.Outcome != kaldenv1.Outcome_REFUSED:
		h.addViolation("transfer of amount=%d from %q has the unexpected result {%v}", t.amount, h.accounts.getID(int(t.debitIndex)), result)
	}
	return false
}

func (h *history) recordCommit(t *transfer, result *kaldenv1.TransferResult) {
	t.transferID, t.commitTimestamp = result.TransferId, result.CommitTimestamp
	if t.amount == refusedAmount {
		h.addViolation("transfer that overdraws %q committed: {%v}", h.accounts.getID(int(t.debitIndex)), result)
	}
	if t.transferID == 0 || t.commitTimestamp <= t.transferID {
		h.addViolation("result {%v} must have 0 < transfer_id < commit_timestamp", result)
	}
	h.accounts.addToBalance(int(t.debitIndex), -t.amount)
	h.accounts.addToBalance(int(t.creditIndex), t.amount)
	if h.commits != nil {
		h.commits.storeTransfer(t)
	}
	if t.getSampleRank() > h.maxSampleRank.Load() {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.sample = append(h.sample, *t)
	if len(h.sample)/2 >= h.sampleSize {
		h.halveSample()
	}
}

// halveSample halves the rank limit, which keeps at least about sampleSize transfers. It does not
// sort, because a pause here would add to the measured latency.
func (h *history) halveSample() {
	maxRank := h.maxSampleRank.Load() / 2
	h.maxSampleRank.Store(maxRank)
	h.sample = slices.DeleteFunc(h.sample, func(t transfer) bool { return t.getSampleRank() > maxRank })
}

// getSample returns up to sampleSize committed transfers, chosen uniformly at random.
func (h *history) getSample() []transfer {
	slices.SortFunc(h.sample, func(a, b transfer) int { return cmp.Compare(a.getSampleRank(), b.getSampleRank()) })
	return h.sample[:min(len(h.sample), h.sampleSize)]
}

func (h *history) addViolation(format string, args ...any) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.violationCount++; len(h.violations) < maxReportedViolations {
		h.violations = append(h.violations, fmt.Sprintf(format, args...))
	}
}
