package checker_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/testing/checker"
	"github.com/kalden/kalden/internal/testing/simulation"
)

// encodeHistory returns a correct history, which the simulation records. Any change of the code changes the
// calls of a seed, and imports and later feed pages are the rarest that the forgeries need, so it takes the first seed with enough of them.
var encodeHistory = sync.OnceValues(func() ([]byte, error) {
	const seedCount, minImportedCount = 100, 50 // About one seed in eight qualifies.
	for seed := range uint64(seedCount) {
		result, err := simulation.Run(seed, simulation.Options{Faults: []string{"gateway_crash"}})
		if err != nil {
			return nil, fmt.Errorf("seed=%d: %w", seed, err)
		}
		feedCalls := slices.Collect(result.History.FeedCalls.IterateRows())
		if result.Counts["record_imported"] >= minImportedCount && slices.ContainsFunc(feedCalls, isLaterFeedPage) && slices.ContainsFunc(feedCalls, isPartialFeedPage) &&
			slices.ContainsFunc(slices.Collect(result.History.SearchCalls.IterateRows()), isTrialBalance) {
			var encoded bytes.Buffer
			err = result.History.Write(&encoded)
			return encoded.Bytes(), err
		}
	}
	return nil, fmt.Errorf("none of seedCount=%d histories has minImportedCount=%d imported records, a later and a partial feed page, and a trial balance", seedCount, minImportedCount)
})

// forger alters a copy of the correct history.
type forger struct {
	*checker.History
	t *testing.T
}

func newForger(t *testing.T) forger {
	encoded, err := encodeHistory()
	require.NoError(t, err)
	history, err := checker.ReadHistory(bytes.NewReader(encoded))
	require.NoError(t, err)
	return forger{history, t}
}

// findLast returns the last row that matches.
func findLast[T any](f forger, table *checker.Table[T], matches func(*T) bool) (found *T) {
	for row := range table.IterateRows() {
		if matches(row) {
			found = row
		}
	}
	require.NotNil(f.t, found, "the history has no suitable row")
	return found
}

func (f forger) isPlainTransfer(key uint32) bool {
	bodies := f.Keys.GetRow(key).Bodies
	return bodies[0].OperationNumber == 0 && bodies[1].OperationNumber == 0
}

// findCommit returns the last plain transfer that committed without being a replay.
func (f forger) findCommit() *checker.KeyCall {
	return findLast(f, &f.KeyCalls, func(call *checker.KeyCall) bool {
		return call.Method == checker.MethodPost && call.Outcome == kaldenv1.Outcome_COMMITTED && !call.IsReplayed && f.isPlainTransfer(call.Key)
	})
}

// findLookup returns a lookup of the read-out.
func (f forger) findLookup(outcome kaldenv1.Outcome) *checker.KeyCall {
	return findLast(f, &f.KeyCalls, func(call *checker.KeyCall) bool {
		return call.Method == checker.MethodLookup && call.Outcome == outcome
	})
}

// findSnapshot returns the read of all balances in the read-out.
func (f forger) findSnapshot() *checker.SnapshotCall {
	return findLast(f, &f.SnapshotCalls, func(call *checker.SnapshotCall) bool { return call.Code == codes.OK })
}

func (f forger) findPage() *checker.StatementCall {
	return findLast(f, &f.StatementCalls, func(call *checker.StatementCall) bool { return call.EntryCount > 1 })
}

// findEvidence returns the last read of a plain transfer's record. An expiry has no request that a forgery could contradict.
func (f forger) findEvidence() *checker.EvidenceCall {
	return findLast(f, &f.EvidenceCalls, func(call *checker.EvidenceCall) bool {
		if call.Code != codes.OK {
			return false
		}
		leaf := f.Log[f.findLeaf(call.TransferID)]
		return leaf.Type == evidence.TypeTransfer && leaf.ImportedNumber == 0 && f.isPlainTransfer(leaf.Subject)
	})
}

func (f forger) findCheckpoint() *checker.CheckpointCall {
	return findLast(f, &f.CheckpointCalls, func(call *checker.CheckpointCall) bool { return call.Code == codes.OK })
}

// findImport returns the last call that has acknowledged several transfers of an original import.
func (f forger) findImport() *checker.ImportCall {
	return findLast(f, &f.ImportCalls, func(call *checker.ImportCall) bool { return call.CommittedCount > 1 && call.AlteredCount == 0 })
}

func (f forger) findFeedPage() *checker.FeedCall {
	return findLast(f, &f.FeedCalls, isLaterFeedPage)
}

func (f forger) findTrialBalance() *checker.SearchCall {
	return findLast(f, &f.SearchCalls, isTrialBalance)
}

func isTrialBalance(call *checker.SearchCall) bool {
	return call.Kind == checker.SearchTrialBalance && call.RowCount > 0
}

func isPartialFeedPage(call *checker.FeedCall) bool {
	return call.RecordCount > 0 && call.RemainingCount > 0
}

func isLaterFeedPage(call *checker.FeedCall) bool { return call.RecordCount > 0 && call.StartIndex > 0 }

func (f forger) findLeaf(transferID uint64) int {
	return slices.IndexFunc(f.Log, func(leaf checker.Leaf) bool { return leaf.TransferID == transferID })
}

func (f forger) changeCalls(key uint32, change func(*checker.KeyCall)) {
	for call := range f.KeyCalls.IterateRows() {
		if call.Key == key {
			change(call)
		}
	}
}

// getLaterSpan follows every call of the history.
func getLaterSpan() checker.Span { return checker.Span{Start: time.Hour, End: time.Hour + 1} }

// Few simulated accounts are empty when a close arrives, so the test searches the seeds for one.
func TestSuccessfulOpeningOfAClosedAccountFails(t *testing.T) {
	for seed := range uint64(20) {
		result, err := simulation.Run(seed, simulation.Options{Faults: []string{"gateway_crash"}})
		require.NoError(t, err)
		opened := map[uint32]*checker.OpeningCall{}
		for call := range result.History.OpeningCalls.IterateRows() {
			if original := opened[call.Account]; call.Code == codes.OK {
				opened[call.Account] = call
			} else if call.Code == codes.AlreadyExists && original != nil && original.Settings == call.Settings {
				report := checker.Check(result.History)
				require.NoError(t, report.Err())
				call.Code, call.Timestamp = codes.OK, original.Timestamp
				report = checker.Check(result.History)
				require.ErrorContains(t, report.Err(), "disagrees with the record")
				t.Logf("seed=%d", seed)
				return
			}
		}
	}
	t.Fatal("no history refuses the opening of a closed account")
}

func TestCorrectHistoryPasses(t *testing.T) {
	report := checker.Check(newForger(t).History)
	require.NoError(t, report.Err())
	for _, name := range []string{"transfer_committed", "transfer_refused", "transfer_invalid", "cancel", "snapshot", "statement_page", "evidence", "checkpoint", "record_imported", "feed_record", "search_row"} {
		require.Positive(t, report.Counts[name], name)
	}
}

func TestForgedHistoriesFail(t *testing.T) {
	for _, test := range []struct {
		name, check, message string
		forge                func(f forger)
	}{
		{"malformed response", checker.CheckResponses, "forged", func(f forger) { f.Malformed = []string{"forged"} }},
		{"internal error", checker.CheckResponses, "unexpected status", func(f forger) { f.findSnapshot().Code = codes.Internal }},
		{"cancellation that is not final", checker.CheckResponses, "cannot return", func(f forger) {
			call := f.findLookup(kaldenv1.Outcome_COMMITTED)
			call.Method, call.Result = checker.MethodCancel, checker.Result{Outcome: kaldenv1.Outcome_PENDING}
		}},

		{"audit with a wrong entry", checker.CheckAudits, "expected", func(f forger) { f.Audits[0].Accounts[0].Digest++ }},
		{"audit without an account", checker.CheckAudits, "lacks", func(f forger) { f.Audits[0].Accounts = f.Audits[0].Accounts[1:] }},

		{"postdated transfers", checker.CheckDates, "was returned by", func(f forger) { f.ClockOrigin -= int64(11 * time.Second) }},
		{"backdated transfers", checker.CheckDates, "was issued after", func(f forger) { f.ClockOrigin += int64(11 * time.Second) }},

		{"overdraft", checker.CheckSerialOrder, "must be refused", func(f forger) {
			for index := range f.Log {
				f.Log[index].Settings.AllowNegative = false
			}
		}},
		{"transfer before an opening", checker.CheckSerialOrder, "must be refused", func(f forger) {
			f.Log = slices.DeleteFunc(f.Log, func(leaf checker.Leaf) bool { return leaf.Type == evidence.TypeOpening && leaf.Subject == 0 })
		}},

		{"log out of commit order", checker.CheckTimestamps, "preceding commit", func(f forger) { f.Log[20], f.Log[21] = f.Log[21], f.Log[20] }},
		{"timestamp issued twice", checker.CheckTimestamps, "issued twice", func(f forger) { f.findSnapshot().Timestamp = f.Log[len(f.Log)-1].CommitTimestamp }},
		{"stale but consistent read", checker.CheckTimestamps, "already held", func(f forger) {
			findLast(f, &f.SnapshotCalls, func(call *checker.SnapshotCall) bool {
				return call.Code == codes.OK && call.RequestedTimestamp == 0 && call.End < f.Progress.Start
			}).Span = getLaterSpan()
		}},
		{"commit ordered before its call", checker.CheckTimestamps, "already held", func(f forger) {
			f.changeCalls(0, func(call *checker.KeyCall) { call.Span = getLaterSpan() })
		}},
		{"accepted future read", checker.CheckTimestamps, "already held", func(f forger) {
			call := findLast(f, &f.SnapshotCalls, func(call *checker.SnapshotCall) bool { return call.Code == codes.OK && call.End < f.Progress.Start })
			call.Timestamp += uint64(time.Hour)
			call.RequestedTimestamp = call.Timestamp
		}},

		{"reused key that hides a commit", checker.CheckOutcomes, "misreports the original outcome", func(f forger) {
			call := findLast(f, &f.KeyCalls, func(call *checker.KeyCall) bool { return call.OriginalOutcome == kaldenv1.Outcome_COMMITTED })
			call.OriginalOutcome, call.OriginalTransferID = kaldenv1.Outcome_REFUSED, 0
		}},
		{"key applied twice", checker.CheckAtMostOnce, "committed as", func(f forger) {
			f.Log = append(f.Log, f.Log[f.findLeaf(f.findCommit().TransferID)])
		}},
		{"two original results", checker.CheckAtMostOnce, "replayed=false", func(f forger) { f.KeyCalls.Append(*f.findCommit()) }},
		{"reused key accepted", checker.CheckAtMostOnce, "different body", func(f forger) {
			call := *f.findCommit()
			bodies := &f.Keys.GetRow(call.Key).Bodies
			bodies[1-call.BodyIndex] = bodies[call.BodyIndex]
			bodies[1-call.BodyIndex].Style ^= 1
			call.BodyIndex, call.IsReplayed = 1-call.BodyIndex, true
			f.KeyCalls.Append(call)
		}},

		{"acknowledged transfer lost", checker.CheckOutcomes, "its record in the log is <nil>", func(f forger) {
			index := f.findLeaf(f.findCommit().TransferID)
			f.Log = slices.Delete(f.Log, index, index+1)
		}},
		{"cancelled key committed", checker.CheckOutcomes, "its record in the log is &", func(f forger) {
			f.changeCalls(0, func(call *checker.KeyCall) { call.Result = checker.Result{Outcome: kaldenv1.Outcome_CANCELLED} })
		}},
		{"final outcome changed", checker.CheckOutcomes, "changed", func(f forger) {
			f.findLookup(kaldenv1.Outcome_REFUSED).Result = checker.Result{Outcome: kaldenv1.Outcome_CANCELLED}
		}},
		{"final outcome forgotten", checker.CheckOutcomes, "missed the final outcome", func(f forger) {
			f.findLookup(kaldenv1.Outcome_REFUSED).Result = checker.Result{Outcome: kaldenv1.Outcome_NOT_FOUND}
		}},
		{"NOT_ATTEMPTED applied", checker.CheckOutcomes, "no call can have stored", func(f forger) {
			f.changeCalls(0, func(call *checker.KeyCall) {
				if call.Method == checker.MethodPost {
					call.Result = checker.Result{Outcome: kaldenv1.Outcome_NOT_ATTEMPTED}
				}
			})
		}},
		{"INVALID applied", checker.CheckOutcomes, "is_valid=true", func(f forger) {
			f.findCommit().Result = checker.Result{Outcome: kaldenv1.Outcome_INVALID, Reason: kaldenv1.Reason_INVALID_FIELD}
		}},
		{"key reported as reused by its own body", checker.CheckOutcomes, "no other body", func(f forger) {
			call := *f.findCommit()
			call.Result = checker.Result{Outcome: kaldenv1.Outcome_INVALID, Reason: kaldenv1.Reason_REQUEST_KEY_REUSED}
			f.KeyCalls.Append(call)
		}},

		{"covered transfer refused", checker.CheckRefusals, "held at no timestamp", func(f forger) {
			refusal := findLast(f, &f.KeyCalls, func(call *checker.KeyCall) bool {
				return call.Reason == kaldenv1.Reason_INSUFFICIENT_FUNDS && f.isPlainTransfer(call.Key)
			})
			for _, body := range f.Keys.GetRow(refusal.Key).Bodies {
				for posting := range f.Postings.IterateRange(body.FirstPosting, uint32(body.PostingCount)) {
					posting.Debit, posting.Credit = 0, refusal.Account
				}
			}
		}},
		{"existing account not found", checker.CheckRefusals, "held at no timestamp", func(f forger) {
			key := findLast(f, &f.KeyCalls, func(call *checker.KeyCall) bool {
				return call.Reason == kaldenv1.Reason_INSUFFICIENT_FUNDS && call.Account < 10
			}).Key
			f.changeCalls(key, func(call *checker.KeyCall) {
				if call.Outcome == kaldenv1.Outcome_REFUSED {
					call.Reason = kaldenv1.Reason_ACCOUNT_NOT_FOUND
				}
			})
		}},

		{"repeated opening rejected", checker.CheckOpenings, "disagrees", func(f forger) {
			findLast(f, &f.OpeningCalls, func(call *checker.OpeningCall) bool { return call.Code == codes.OK }).Code = codes.AlreadyExists
		}},

		{"wrong balance", checker.CheckSnapshots, "expected", func(f forger) { f.Balances.GetRow(f.findSnapshot().FirstBalance).Balance++ }},
		{"existing account missing", checker.CheckSnapshots, "all its accounts existed", func(f forger) { f.findSnapshot().Code = codes.NotFound }},
		{"past timestamp rejected", checker.CheckSnapshots, "was rejected", func(f forger) {
			call := f.findSnapshot()
			call.Code, call.RequestedTimestamp = codes.InvalidArgument, f.Log[0].CommitTimestamp
		}},

		{"altered entry", checker.CheckStatements, "differs from the log", func(f forger) { f.findPage().Digest++ }},
		{"altered counterparty", checker.CheckStatements, "other details", func(f forger) { f.findPage().DetailsDigest++ }},
		{"omitted entry", checker.CheckStatements, "wrong length", func(f forger) { f.findPage().EntryCount-- }},
		{"page from another snapshot", checker.CheckStatements, "first page", func(f forger) { f.findPage().FirstPageTimestamp = 1 }},

		{"record changed between reads", checker.CheckEvidence, "differs from the sealed record", func(f forger) { f.findEvidence().LeafHashPrefix++ }},
		{"record missing", checker.CheckEvidence, "missed a transfer", func(f forger) { f.findEvidence().Code = codes.NotFound }},
		{"record of an expiry missing", checker.CheckEvidence, "missed a transfer", func(f forger) {
			expiry := f.Log[slices.IndexFunc(f.Log, func(leaf checker.Leaf) bool { return leaf.Type == evidence.TypeExpiry })]
			call := f.findEvidence()
			call.TransferID, call.Code = expiry.TransferID, codes.NotFound
		}},
		{"record differs from the request", checker.CheckEvidence, "every valid body", func(f forger) {
			f.Log[f.findLeaf(f.findEvidence().TransferID)].Fingerprint++
		}},
		{"record without a request", checker.CheckEvidence, "matches no request", func(f forger) {
			f.Log[f.findLeaf(f.findEvidence().TransferID)].Subject = f.Keys.Length
		}},
		{"invalid signature", checker.CheckEvidence, "signature", func(f forger) {
			const signatureOffset = 8 + 1
			f.SampledLeaves[f.findLeaf(f.findEvidence().TransferID)][signatureOffset+20] ^= 1
		}},

		{"conflicting checkpoint", checker.CheckCheckpoints, "is not the tree", func(f forger) { f.findCheckpoint().RootHash[0] ^= 1 }},
		{"checkpoint went back", checker.CheckCheckpoints, "is older", func(f forger) {
			f.CheckpointCalls.Append(checker.CheckpointCall{Call: checker.Call{Span: getLaterSpan()}, RootHash: evidence.ComputeRoot(nil)})
		}},

		{"imported transfer out of order", checker.CheckImports, "before its predecessor", func(f forger) {
			number := f.findImport().FirstRow + 1
			f.Log = slices.DeleteFunc(f.Log, func(leaf checker.Leaf) bool { return leaf.ImportedNumber == number })
		}},
		{"imported transfer applied twice", checker.CheckImports, "and as transfer_id", func(f forger) {
			f.Log = append(f.Log, f.Log[slices.IndexFunc(f.Log, func(leaf checker.Leaf) bool { return leaf.ImportedNumber != 0 })])
		}},
		{"imported transfer altered", checker.CheckImports, "differs from both versions", func(f forger) {
			f.ImportedTransfers.GetRow(f.findImport().FirstRow).Posting.Amount += 2
		}},
		{"other version of an import acknowledged", checker.CheckImports, "lacks in that version", func(f forger) {
			call := f.findImport()
			call.AlteredCount = call.Count
		}},
		{"comparison that commits", checker.CheckImports, "no call can have committed", func(f forger) {
			for call := range f.ImportCalls.IterateRows() {
				call.IsCompareOnly = true
			}
		}},
		{"committed import not found", checker.CheckImports, "held at no timestamp", func(f forger) {
			f.ImportCalls.Append(checker.ImportCall{
				Call: checker.Call{Span: getLaterSpan()}, FirstRow: f.findImport().FirstRow, Count: 1, IsCompareOnly: true, Failure: checker.Result{Outcome: kaldenv1.Outcome_NOT_FOUND},
			})
		}},

		{"altered trial balance", checker.CheckSearches, "differs from the log", func(f forger) { f.findTrialBalance().Digest++ }},
		{"omitted row of a trial balance", checker.CheckSearches, "wrong length", func(f forger) { f.findTrialBalance().RowCount-- }},
		{"search at another timestamp", checker.CheckSearches, "first page", func(f forger) { f.findTrialBalance().RequestedTimestamp = 1 }},
		{"stale search", checker.CheckSearches, "is older", func(f forger) {
			f.SearchCalls.Append(checker.SearchCall{Call: checker.Call{Span: getLaterSpan()}, Timestamp: 1})
		}},
		{"search of the future", checker.CheckSearches, "was not reached", func(f forger) {
			call := f.findTrialBalance()
			call.RequestedTimestamp, call.Timestamp = 0, call.Timestamp+uint64(time.Hour)
		}},

		{"feed skips a record", checker.CheckFeed, "differs from the log", func(f forger) { f.findFeedPage().StartIndex-- }},
		{"feed ahead of the log", checker.CheckFeed, "wrong length", func(f forger) { f.findFeedPage().RemainingCount += uint64(len(f.Log)) }},
		{"feed complete too early", checker.CheckFeed, "is followed by a record", func(f forger) {
			call := findLast(f, &f.FeedCalls, isPartialFeedPage)
			call.CompleteTimestamp = f.Log[call.StartIndex+uint64(call.RecordCount)].CommitTimestamp
		}},
		{"feed not complete up to its records", checker.CheckFeed, "below a delivered record", func(f forger) {
			findLast(f, &f.FeedCalls, isPartialFeedPage).CompleteTimestamp--
		}},
		{"complete timestamp went back", checker.CheckFeed, "below an earlier checkpoint", func(f forger) {
			f.FeedCalls.Append(checker.FeedCall{Call: checker.Call{Span: getLaterSpan()}, IsFromEnd: true})
		}},
		{"feed went back", checker.CheckFeed, "released before it", func(f forger) { f.FeedCalls.Append(checker.FeedCall{Call: checker.Call{Span: getLaterSpan()}}) }},
		{"feed repeats old records", checker.CheckFeed, "before the end", func(f forger) {
			call := f.findFeedPage()
			call.IsFromEnd, call.FromEndTime = true, getLaterSpan().Start
		}},

		{"unanswered read", checker.CheckProgress, "has no answer", func(f forger) {
			call := f.findSnapshot()
			call.Code, call.Start = codes.Unavailable, f.Progress.Start
		}},
		{"no commit after the faults", checker.CheckProgress, "no transfer committed", func(f forger) { f.Progress = getLaterSpan() }},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newForger(t)
			test.forge(f)
			report := checker.Check(f.History)
			require.Error(t, report.Err())
			require.True(t, slices.ContainsFunc(report.Violations, func(violation checker.Violation) bool {
				return violation.Check == test.check && strings.Contains(violation.Message, test.message)
			}), "expected check=%s with message=%q in: %v", test.check, test.message, report.Err())
		})
	}
}
