package checker

import (
	"slices"
	"strings"

	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// importState is what the log shows about one row of History.ImportedTransfers.
type importState struct {
	// leaf is nil unless the row committed.
	leaf        *Leaf
	callerIndex uint32
	isAltered   bool
}

func (c *checker) planImported(row uint32, isAltered bool, caller string) plan {
	imported := c.ImportedTransfers.GetRow(row)
	posting, transfer := c.buildImportedTransfer(row, isAltered)
	p := plan{postings: []Posting{posting}, changes: netPostings([]Posting{posting}, Operation{IsForced: true, Seconds: imported.Seconds})}
	p.record = evidence.Record{
		Header: evidence.Header{Caller: caller, RequestDigest: imported.RequestDigest},
		Type:   evidence.TypeTransfer, Transfer: convertTransfer(transfer.Postings, "", transfer.Reference),
	}
	p.record.Transfer.Force, p.record.Transfer.OriginalTime, p.record.Transfer.SourceID = true, transfer.OriginalTime, transfer.SourceId
	return p
}

// replayImported returns the plan of the version that leaf has committed.
func (c *checker) replayImported(leaf *Leaf) plan {
	row := leaf.ImportedNumber - 1
	if earlier := c.imports[row].leaf; earlier != nil {
		c.addViolation(CheckImports, "imported row %d committed as transfer_id=%d and as transfer_id=%d", row, earlier.TransferID, leaf.TransferID)
	}
	if c.ImportedTransfers.GetRow(row).Index > 0 && c.imports[row-1].leaf == nil {
		c.addViolation(CheckImports, "imported row %d committed as transfer_id=%d before its predecessor", row, leaf.TransferID)
	}
	for callerIndex, caller := range c.Callers {
		for _, isAltered := range [...]bool{false, true} {
			if p := c.planImported(row, isAltered, caller); computeFingerprint(&p.record) == leaf.Fingerprint {
				c.imports[row] = importState{leaf, uint32(callerIndex), isAltered}
				return p
			}
		}
	}
	c.addViolation(CheckImports, "the record of transfer_id=%d differs from both versions of imported row %d", leaf.TransferID, row)
	return plan{}
}

// hasVersionOf reports whether row has committed in the version that call has.
func (c *checker) hasVersionOf(call *ImportCall, row uint32) bool {
	return c.imports[row].leaf != nil && c.imports[row].isAltered == call.isAltered(row)
}

// canCommitRow is false if the preceding row of call has committed in another version.
func (c *checker) canCommitRow(call *ImportCall, row uint32) bool {
	isRejected := call.Code == codes.OK && row == call.FirstRow+call.CommittedCount && call.Failure.Outcome != kaldenv1.Outcome_UNKNOWN && !c.HasHiddenRetries
	return !call.IsCompareOnly && !isRejected && call.CallerIndex == c.imports[row].callerIndex &&
		c.hasVersionOf(call, row) && (row == call.FirstRow || c.hasVersionOf(call, row-1))
}

// checkImportOrigins requires a call for each committed row, and adds what the calls show of the real-time order.
func (c *checker) checkImportOrigins() {
	origins := make([]*ImportCall, len(c.imports))
	for call := range c.ImportCalls.IterateRows() {
		for row := call.FirstRow; row < call.FirstRow+call.Count; row++ {
			switch {
			case row >= call.FirstRow+call.CommittedCount:
			case c.hasVersionOf(call, row):
				c.order.returned = append(c.order.returned, observation{call.End, c.imports[row].leaf.CommitTimestamp})
			default:
				c.addViolation(CheckImports, "import %+v acknowledges row %d, which the log lacks in that version", *call, row)
			}
			if c.canCommitRow(call, row) && (origins[row] == nil || call.Start < origins[row].Start) {
				origins[row] = call
			}
		}
	}
	for row, state := range c.imports {
		if state.leaf != nil && origins[row] == nil {
			c.addViolation(CheckImports, "no call can have committed imported row %d as transfer_id=%d", row, state.leaf.TransferID)
		} else if state.leaf != nil {
			c.order.addCommit(origins[row].Start, state.leaf)
			c.report.Counts["record_imported"]++
		}
	}
}

// checkImportFailures checks why a call has stopped at a row.
func (c *checker) checkImportFailures() {
	for call := range c.ImportCalls.IterateRows() {
		if !c.checkStatus("import", call.Call) || call.CommittedCount == call.Count {
			continue
		}
		c.report.Counts["import_"+strings.ToLower(call.Failure.Outcome.String())]++
		row, failure := call.FirstRow+call.CommittedCount, call.Failure
		minimum, maximum := c.order.getLowerBound(call.Start), c.order.getUpperBound(call.End)
		wasCommitted := func(row uint32) bool {
			return c.imports[row].leaf != nil && c.imports[row].leaf.CommitTimestamp <= minimum
		}
		var isJustified bool
		switch state := c.imports[row]; {
		case failure.isRetryable():
			mayLackPredecessor := row == call.FirstRow && c.ImportedTransfers.GetRow(row).Index > 0 && !wasCommitted(row-1)
			if isJustified = true; c.requiresProgress(call.Call) && !mayLackPredecessor {
				c.addViolation(CheckProgress, "import %+v has no definite outcome although faults ended before %s", *call, c.Progress.Start)
			}
		case failure.Reason == kaldenv1.Reason_REQUEST_KEY_REUSED:
			isJustified = state.leaf != nil && state.isAltered != call.isAltered(row) && state.leaf.TransferID == failure.OriginalTransferID
		case failure.Outcome == kaldenv1.Outcome_REFUSED:
			isJustified = !call.IsCompareOnly && !wasCommitted(row) && slices.ContainsFunc(c.planImported(row, call.isAltered(row), "").changes, func(change change) bool {
				return change.account == failure.Account && c.ledger.accounts[change.account].justifiesRefusal(failure.Reason, change, minimum, maximum)
			})
		case failure.Outcome == kaldenv1.Outcome_NOT_FOUND:
			isJustified = call.IsCompareOnly && !wasCommitted(row)
		case failure.Outcome == kaldenv1.Outcome_PENDING:
			isJustified = call.IsCompareOnly
		}
		if !isJustified {
			c.addViolation(CheckImports, "the failure of import %+v held at no timestamp from %d to %d: the row has record=%+v", *call, minimum, maximum, c.imports[row].leaf)
		}
	}
}
