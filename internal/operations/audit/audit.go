// Package audit checks a running cluster through its API: that balances sum to zero at one
// snapshot, that accounts, entries, holds, reversals, request outcomes and the search index are exactly those that the
// evidence implies, and that the replicas of each range are identical. RunIncremental spreads these checks over many runs.
package audit

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
)

// maxProblemCount limits the length of Report.Problems.
const maxProblemCount = 100

// maxConcurrency is the API's limit of segment_count.
const maxConcurrency = 256

var errSealedRecordLost = errors.New("the evidence table lacks a sealed record")

// Options configures Run.
type Options struct {
	Client kaldenv1.EvidenceClient
	// Search, unless it is nil, reads the search index.
	Search kaldenv1.SearchClient
	// RootKey is the bank's public key.
	RootKey ed25519.PublicKey
	// SignedCheckpoint selects the snapshot.
	SignedCheckpoint []byte
	// RowsPerSecond limits the load on the cluster. It must be positive.
	RowsPerSecond int
	// Concurrency is the number of pages that are read at one time, up to 256. Zero means 1.
	Concurrency int
	// AcceptsRepeatedKeys keeps Report.RepeatedKeys out of Report.Problems.
	AcceptsRepeatedKeys bool
	// AllowsUncheckedIndex keeps Report.IndexError out of Report.Problems.
	AllowsUncheckedIndex bool
	// ReportProgress, if not nil, receives the number of rows in each page read. Calls do not overlap.
	ReportProgress func(rowCount int)
}

// Report is the result of an audit.
type Report struct {
	// IsConsistent is true if Problems is empty.
	IsConsistent bool   `json:"consistent"`
	Timestamp    uint64 `json:"timestamp,string"`
	RecordCount  uint64 `json:"record_count"`
	AccountCount uint64 `json:"account_count"`
	EntryCount   uint64 `json:"entry_count"`
	// RequestCount counts the stored commits, refusals and cancellations.
	RequestCount uint64 `json:"request_count"`
	// CellCount counts the holds and reversed transfers that were compared. It omits holds that have changed since the snapshot.
	CellCount uint64 `json:"cell_count"`
	// IndexRowCount counts the rows of the search index that were read. It is zero if the index was not checked.
	IndexRowCount uint64 `json:"index_row_count"`
	// IndexError is why the index could not be read, as while it is being built.
	IndexError string `json:"index_error,omitempty"`
	// Totals holds the sum of the balances in each currency, in decimal.
	Totals       map[string]string `json:"totals"`
	RangeCount   int               `json:"range_count"`
	ReplicaCount int               `json:"replica_count"`
	// UncheckedReplicaCount counts the replicas that did not answer, because their node is down.
	UncheckedReplicaCount int      `json:"unchecked_replica_count"`
	Problems              []string `json:"problems"`
	// RepeatedKeys has every request key with more than one outcome. Only a full audit sets it.
	RepeatedKeys []RepeatedKey `json:"repeated_keys,omitempty"`
	// Incremental is set by RunIncremental.
	Incremental *Progress `json:"incremental,omitempty"`
}

func (r *Report) addProblem(format string, arguments ...any) {
	if len(r.Problems) < maxProblemCount {
		r.Problems = append(r.Problems, fmt.Sprintf(format, arguments...))
	}
}

func (r *Report) addProblems(other *Report) {
	for _, problem := range other.Problems {
		r.addProblem("%s", problem)
	}
}

// addReport adds the problems and the counts of a page.
func (r *Report) addReport(other *Report) {
	r.addProblems(other)
	r.RecordCount += other.RecordCount
	r.EntryCount += other.EntryCount
	r.RequestCount += other.RequestCount
	r.CellCount += other.CellCount
}

type auditor struct {
	Options
	checkpoint evidence.Checkpoint
	limiter    *rate.Limiter
	// terms, details, cells and index belong to the current call of visitFacts.
	terms   termsTable
	details detailsTable
	cells   scratchTable
	index   indexTable
	// observeFact, if not nil, receives each fact of compareWithLog about the tables once, concurrently.
	observeFact func(fact, int)
	// observePage, if not nil, receives each page of the log in the same way.
	observePage func(logreader.Page) error
	// visitMutex is held while a page is visited.
	visitMutex sync.Mutex
	// pageCount counts the pages that have arrived.
	pageCount atomic.Int64
}

// Run audits the cluster. An error means that the audit could not finish; inconsistencies are in the report.
func Run(ctx context.Context, options Options) (*Report, error) {
	a, err := newAuditor(options)
	if err != nil {
		return nil, err
	}
	report := a.newReport()
	if err := a.compareEverything(ctx, report); err != nil {
		return nil, err
	}
	report.IsConsistent = len(report.Problems) == 0
	return report, nil
}

func newAuditor(options Options) (*auditor, error) {
	if options.RowsPerSecond <= 0 {
		return nil, fmt.Errorf("rows_per_second=%d must be positive", options.RowsPerSecond)
	}
	if options.Concurrency < 0 || options.Concurrency > maxConcurrency {
		return nil, fmt.Errorf("concurrency=%d must be from 1 to %d", options.Concurrency, maxConcurrency)
	}
	options.Concurrency = max(1, options.Concurrency)
	checkpoint, err := evidence.OpenCheckpoint(options.SignedCheckpoint, options.RootKey)
	if err != nil {
		return nil, err
	}
	if checkpoint.Timestamp == 0 {
		return nil, errors.New("the checkpoint has timestamp=0: the ledger has released nothing to audit yet; repeat the audit later, or without --no-wait")
	}
	return &auditor{Options: options, checkpoint: checkpoint, limiter: rate.NewLimiter(rate.Limit(options.RowsPerSecond), pacingRowCount)}, nil
}

func (a *auditor) newReport() *Report {
	return &Report{Timestamp: a.checkpoint.Timestamp, Problems: []string{}}
}

func (a *auditor) compareEverything(ctx context.Context, report *Report) error {
	// The checksums load only the nodes, so a concurrent audit computes them while it reads.
	var replicas Report
	if err := a.runConcurrently(ctx, 2, func(ctx context.Context, index int) error {
		if index == 0 {
			err := a.compareWithLog(ctx, report)
			if errors.Is(err, errSealedRecordLost) {
				report.addProblem("%v", err)
				return nil
			} else if err != nil {
				return err
			}
			return a.countHistoryRecords(ctx, report)
		}
		_, err := a.compareReplicas(ctx, nil, math.MaxInt, &replicas)
		return err
	}); err != nil {
		return err
	}
	report.RangeCount, report.ReplicaCount, report.UncheckedReplicaCount = replicas.RangeCount, replicas.ReplicaCount, replicas.UncheckedReplicaCount
	report.addProblems(&replicas)
	return nil
}

// pacingRowCount is the burst size of the limiter.
const pacingRowCount = 1024

// visitPage calls visitRows under visitMutex, reports progress, and waits until the rate limit allows the next page.
func (a *auditor) visitPage(ctx context.Context, rowCount int, visitRows func()) error {
	a.visitMutex.Lock()
	visitRows()
	if a.ReportProgress != nil {
		a.ReportProgress(rowCount)
	}
	a.visitMutex.Unlock()
	for ; rowCount > 0; rowCount -= pacingRowCount {
		if err := a.limiter.WaitN(ctx, min(rowCount, pacingRowCount)); err != nil {
			return err
		}
	}
	return nil
}

// compareReplicas checks up to rangeLimit ranges in key order, from pageToken on. report must not have any yet.
func (a *auditor) compareReplicas(ctx context.Context, pageToken []byte, rangeLimit int, report *Report) (nextPageToken []byte, _ error) {
	for request := (&kaldenv1.ComputeChecksumsRequest{PageToken: pageToken}); ; {
		if rangeLimit < math.MaxInt {
			request.PageSize = uint32(rangeLimit - report.RangeCount)
		}
		response, err := a.computeChecksums(ctx, request)
		if err != nil {
			return nil, fmt.Errorf("compute the checksums of the ranges from key %x: %w", request.PageToken, err)
		}
		for _, checksums := range response.Ranges {
			report.addRange(checksums)
		}
		if request.PageToken = response.NextPageToken; len(request.PageToken) == 0 || report.RangeCount >= rangeLimit {
			return request.PageToken, nil
		}
	}
}

func (r *Report) addRange(checksums *kaldenv1.RangeChecksums) {
	r.RangeCount++
	var first *kaldenv1.ReplicaChecksum
	for _, replica := range checksums.Replicas {
		r.ReplicaCount++
		switch {
		case replica.Checksum == "":
			r.UncheckedReplicaCount++
		case first == nil:
			first = replica
		case replica.Checksum != first.Checksum:
			r.addProblem("range %d has checksum %s on %s but %s on %s", checksums.RangeId, first.Checksum, first.Address, replica.Checksum, replica.Address)
		}
	}
	if first == nil && len(checksums.Replicas) > 0 {
		r.addProblem("the replicas of range %d were not compared, because it has no leader. Repeat the audit once kalden status shows no unavailable range", checksums.RangeId)
	}
}

// computeChecksums allows for hashing whole ranges, which can exceed the default deadline.
func (a *auditor) computeChecksums(ctx context.Context, request *kaldenv1.ComputeChecksumsRequest) (*kaldenv1.ComputeChecksumsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	return a.Client.ComputeChecksums(ctx, request)
}
