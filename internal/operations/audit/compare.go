package audit

import (
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

const (
	bucketCount = 1 << 16
	// maxListedFactCount bounds the memory of the pass that names differences.
	maxListedFactCount = 1 << 20
)

// The values of factKind are part of stateFormat.
type factKind uint8

const (
	// factOpening and factEntry follow from the log, and must be stored in the account table.
	factOpening factKind = iota
	factEntry
	// factDetails follows from the log, and must be stored in an entry that has details.
	factDetails
	// factBalance follows from an account's newest entry, and must be what a read of the account returns.
	factBalance
	// factHeld has the held amount of an account as its weight: the changes in the log, less the stored amount.
	factHeld
	// factCellVersion and factCellContent follow from the log, and must be stored in a cell.
	factCellVersion
	factCellContent
	// factRequest follows from the log or from a copy in the evidence table, and must be stored in the request table.
	factRequest
	// The next three occur only in factSums. The weights of two are an account's entry count and its balance.
	factEntryCount
	factEntrySum
	factTerms
	// factIndexRow follows from the log, and must be in the search index. The weight of a factIndexTotal is an amount.
	factIndexRow
	factIndexTotal
	// factOpenHold occurs only in factSums.
	factOpenHold
)

// fact is a statement that two independent sources must both make, exactly once.
type fact struct {
	kind          factKind
	accountID     string
	currency      string
	requestDigest string
	fingerprint   string
	outcome       kaldenv1.Outcome
	reason        string
	terms         evidence.Terms
	transferID    uint64
	cell          cellFact
	details       detailsFact
	// indexRow describes a factIndexRow or a factIndexTotal, and side is that of a totalKey.
	indexRow, side string
	// position is a commit timestamp, the entry count of a factBalance, or the interval of a factIndexTotal.
	position uint64
	amount   int64
}

// The weight of a fact is expectedWeight in the source that implies it, and storedWeight in the other.
const (
	expectedWeight = 1
	storedWeight   = -1
)

func (f fact) isOfIndex() bool { return f.kind == factIndexRow || f.kind == factIndexTotal }

func (f fact) describeMismatch(weight int) string {
	isExpected := weight > 0
	if f.kind == factCellVersion || f.kind == factCellContent {
		return f.describeCell() + map[bool]string{true: " is in the log but not in its row", false: " is in its row but not in the log"}[isExpected]
	}
	if f.isOfIndex() {
		return f.describeIndexMismatch(weight)
	}
	if f.kind == factHeld {
		return fmt.Sprintf("account %q: the log's held amount differs from the account's by %+d", f.accountID, weight)
	}
	if f.kind == factRequest && f.outcome != kaldenv1.Outcome_COMMITTED {
		source := map[bool]string{true: "the evidence table but not in the request table", false: "the request table but not in the evidence table"}[isExpected]
		return fmt.Sprintf("request_digest=%x: outcome=%s with start_timestamp=%d timestamp=%d fingerprint=%x reason=%x is in %s",
			f.requestDigest, f.outcome, f.transferID, f.position, f.fingerprint, f.reason, source)
	}
	if f.kind == factRequest {
		source := map[bool]string{true: "the log but not in the request table", false: "the request table but not in the log"}[isExpected]
		return fmt.Sprintf("request_digest=%x: the commit with transfer_id=%d commit_timestamp=%d fingerprint=%x is in %s",
			f.requestDigest, f.transferID, f.position, f.fingerprint, source)
	}
	if f.kind == factBalance {
		source := map[bool]string{true: "its entries but not the account", false: "the account but not its entries"}[isExpected]
		return fmt.Sprintf("account %q: balance %d after %d entries is shown by %s", f.accountID, f.amount, f.position, source)
	}
	source := map[bool]string{true: "the log but not in the account", false: "the account but not in the log"}[isExpected]
	if f.kind == factDetails {
		return fmt.Sprintf("account %q: transfer_id=%d with %s is in %s", f.accountID, f.transferID, f.details, source)
	}
	if f.kind == factOpening {
		return fmt.Sprintf("account %q: the opening with currency=%q commit_timestamp=%d is in %s",
			f.accountID, f.currency, f.position, source)
	}
	return fmt.Sprintf("account %q: the entry with transfer_id=%d commit_timestamp=%d amount=%d is in %s",
		f.accountID, f.transferID, f.position, f.amount, source)
}

// compareWithLog compares the two multisets of facts in constant memory, by summing their randomly
// keyed hashes into buckets. If a bucket is not zero, a second pass lists the facts in it.
func (a *auditor) compareWithLog(ctx context.Context, report *Report) error {
	seed := maphash.MakeSeed()
	hashFact := func(hashed fact) (bucket, value uint64) {
		value = maphash.Comparable(seed, hashed) | 1 // An odd value has no zero multiple.
		return maphash.Comparable(seed, value) % bucketCount, value
	}
	// The facts of the search index count only if its scan ends, which a rebuild can prevent.
	sums, indexBuckets := make([]uint64, bucketCount), make([]uint64, bucketCount)
	var requestSum atomic.Uint64
	err := a.visitFacts(ctx, report, func(visited fact, weight int) {
		bucket, value := hashFact(visited)
		if visited.isOfIndex() {
			atomic.AddUint64(&indexBuckets[bucket], uint64(weight)*value)
			return
		}
		atomic.AddUint64(&sums[bucket], uint64(weight)*value)
		if visited.kind == factRequest {
			requestSum.Add(uint64(weight) * value)
		}
		if a.observeFact != nil {
			a.observeFact(visited, weight)
		}
	})
	if a.observePage = nil; err != nil {
		return err
	}
	for bucket := 0; bucket < bucketCount && a.index.isScanned; bucket++ {
		sums[bucket] += indexBuckets[bucket]
	}
	var displaced map[fact]bool
	if requestSum.Load() != 0 {
		if displaced, err = a.findRepeatedKeys(ctx, report); err != nil {
			return fmt.Errorf("search for request keys with several outcomes: %w", err)
		}
	}
	for outcome := range displaced {
		bucket, value := hashFact(outcome)
		sums[bucket] -= value
	}
	expectedFactsPerBucket := 1 + (max(report.RecordCount, report.RequestCount)+2*report.EntryCount+2*report.AccountCount+4*report.CellCount+report.IndexRowCount)/bucketCount
	listedBucketCount := uint64(0)
	for index := range sums {
		if sums[index] == 0 {
			continue
		}
		if listedBucketCount++; listedBucketCount > 1 && listedBucketCount*expectedFactsPerBucket > maxListedFactCount {
			sums[index] = 0
		}
	}
	if listedBucketCount == 0 {
		return nil
	}
	weights := map[fact]int{}
	var weightsMutex sync.Mutex
	err = a.visitFacts(ctx, &Report{}, func(visited fact, weight int) {
		if bucket, _ := hashFact(visited); sums[bucket] != 0 && !displaced[visited] {
			weightsMutex.Lock()
			defer weightsMutex.Unlock()
			weights[visited] += weight
		}
	})
	maps.DeleteFunc(weights, func(listed fact, _ int) bool { return listed.isOfIndex() && !a.index.isScanned })
	reportDifferences(report, weights)
	return err
}

func reportDifferences(report *Report, weights map[fact]int) {
	var descriptions []string
	for listed, weight := range weights {
		if weight != 0 {
			descriptions = append(descriptions, listed.describeMismatch(weight))
		}
	}
	if len(descriptions) == 0 {
		report.addProblem("two reads of the snapshot at timestamp %d returned different rows", report.Timestamp)
	}
	slices.Sort(descriptions)
	for _, description := range descriptions {
		report.addProblem("%s", description)
	}
}
