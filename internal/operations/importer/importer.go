// Package importer loads the accounts and the history of another ledger from CSV or JSON Lines.
//
// It keeps no state of its own. The cluster knows each transfer by its position in the import, and commits them in
// order, so a later run compares the file with what has committed and continues after it.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// maxFaultCount faults end the checks.
const maxFaultCount = 100

// Options configures Run.
type Options struct {
	Format
	Ledger kaldenv1.LedgerClient
	Import kaldenv1.ImportClient
	// ImportID names the import. If it is empty, the file's first transfer determines it.
	ImportID string
	// IsDryRun ends the run before its first write.
	IsDryRun bool
	// AllowOverdrawn accepts a history in which a balance falls below its account's limit.
	AllowOverdrawn bool
	// AllowEqualRows accepts rows that equal earlier rows of the file, and extends AllowRecurringRows to the second of another import's last entry. It needs ImportID.
	AllowEqualRows bool
	// AllowRecurringRows accepts rows that no permanent ID tells apart from an entry of another import. It needs ImportID. AllowEqualRows implies it.
	AllowRecurringRows bool
	// AllowRepeatedIDs accepts separate transfers with the same id. The ledger then stores no id.
	AllowRepeatedIDs bool
	// AllowRepeatedExternalIDs accepts a posting with the external ID, accounts and amount of an earlier one, of the file or the ledger.
	AllowRepeatedExternalIDs bool
	// RetryTimeout is how long a call is repeated without progress.
	RetryTimeout time.Duration
	// OnProgress is called from any goroutine with the state of the current stage.
	OnProgress func(stage string, doneCount, totalCount int64)
}

// Report counts the rows of the file, and those of them that the cluster had before the run.
type Report struct {
	ImportID              string `json:"import_id"`
	AccountCount          int    `json:"account_count"`
	ExistingAccountCount  int    `json:"existing_account_count"`
	TransferCount         int    `json:"transfer_count"`
	ExistingTransferCount int    `json:"existing_transfer_count"`
}

type importer struct {
	Options
	source   *source
	report   Report
	accounts map[string]*account
	// firstTransfer and lastTransferLine are those of the file.
	firstTransfer    record
	lastTransferLine int
	// hasInvalidValueYear and hasRoundedID spare other files the pass of checkValueYears.
	hasInvalidValueYear, hasRoundedID bool
	// accountPairs has a posting's debit and credit account, at least once for each account and side.
	accountPairs [][2]*account
	// hasIDs is set if a transfer of the file has any of idKinds.
	hasIDs bool
	// mutex guards faults.
	mutex  sync.Mutex
	faults []*LineError
	// conflictingRequest is the write that needs new checks, because they may have missed an entry, or nil.
	conflictingRequest *kaldenv1.ImportTransfersRequest
}

// Run imports the file at path. It writes nothing unless the whole file passes its checks, and repeats them if another
// writer posts to its accounts meanwhile.
func Run(ctx context.Context, path string, options Options) (Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return Report{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return Report{}, err
	}
	if !info.Mode().IsRegular() {
		return Report{}, fmt.Errorf("%s must be a regular file, because an import reads it several times", path)
	}
	input := &source{file: file, info: info, format: options.Format}
	i, err := runChecks(ctx, input, options)
	if err != nil {
		return i.report, fmt.Errorf("%s: this run has written nothing:\n%w", path, err)
	}
	report := i.report
	if options.IsDryRun {
		return report, nil
	}
	var previousRequest *kaldenv1.ImportTransfersRequest
	for {
		if err = i.openAccounts(ctx); err == nil {
			err = i.postTransfers(ctx)
		}
		if err == nil {
			return report, nil
		}
		if i.conflictingRequest == nil || proto.Equal(i.conflictingRequest, previousRequest) {
			return report, fmt.Errorf("%s: %w\nrun the command again to continue", path, err)
		}
		previousRequest = i.conflictingRequest
		if i, err = runChecks(ctx, input, options); err != nil {
			return report, fmt.Errorf("%s: another writer has posted to its accounts during this run, which may have imported its first rows:\n%w", path, err)
		}
	}
}

// runChecks returns an importer that is ready to write, unless there is an error. Its report is valid in either case.
func runChecks(ctx context.Context, input *source, options Options) (*importer, error) {
	i := &importer{Options: options, source: input, accounts: map[string]*account{}}
	i.report.ImportID = options.ImportID
	for _, check := range []func(context.Context) error{i.checkFile, i.selectIdentity, i.checkIdentity, i.checkLedger, i.checkValueYears, i.checkEnd, i.checkPermissions} {
		if err := cmp.Or(check(ctx), ctx.Err()); err != nil || len(i.faults) > 0 {
			return i, errors.Join(i.joinFaults(), err)
		}
	}
	return i, nil
}

// addFault reports whether the checks continue.
func (i *importer) addFault(fault *LineError) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.faults) < maxFaultCount {
		i.faults = append(i.faults, fault)
	}
	return len(i.faults) < maxFaultCount
}

func (i *importer) joinFaults() error {
	slices.SortFunc(i.faults, func(left, right *LineError) int {
		return cmp.Or(cmp.Compare(left.Line, right.Line), cmp.Compare(left.Error(), right.Error()))
	})
	var joined []error
	for _, fault := range i.faults {
		joined = append(joined, fault)
	}
	if len(joined) == maxFaultCount {
		joined = append(joined, fmt.Errorf("the checks ended after %d errors", maxFaultCount))
	}
	return errors.Join(joined...)
}

// readRecords is one pass over the file. It parses on a separate goroutine.
func (i *importer) readRecords(ctx context.Context, stage string, visit func(record) bool) error {
	const chunkSize = 1024
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	chunks := make(chan []record, 4)
	var err error
	go func() {
		defer close(chunks)
		var chunk []record
		err = i.source.readRecords(func(byteCount int64) { i.OnProgress(stage, byteCount, i.source.info.Size()) }, func(next record) bool {
			if next.transfer != nil && !i.AllowRepeatedIDs {
				next.transfer.SourceId = next.getSourceID()
			}
			if chunk = append(chunk, next); len(chunk) == chunkSize {
				chunks <- chunk
				chunk = make([]record, 0, chunkSize)
			}
			return ctx.Err() == nil
		})
		chunks <- chunk
	}()
	isStopped := false
	for chunk := range chunks {
		for index := 0; index < len(chunk) && !isStopped; index++ {
			if isStopped = !visit(chunk[index]); isStopped {
				cancel()
			}
		}
	}
	if isStopped {
		return nil
	}
	return cmp.Or(err, ctx.Err())
}
