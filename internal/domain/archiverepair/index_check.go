package archiverepair

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// The index check proves that the key index of every replica has the key of each archived outcome in the evidence table.
// It reads no cold range. A partition that arrives later is a copy of checked ones, and the remaining pages check it too.
const (
	// intervalCount divides the timestamps of the ledger, whose load may have been very uneven.
	intervalCount = 256
	// concurrentIntervalCount is the number of pages that one step checks concurrently.
	concurrentIntervalCount = 8
)

// indexCheck is the position of the index check.
type indexCheck struct {
	// NextTimestamp starts the first interval that has not begun, and IntervalLength is zero before the first step.
	NextTimestamp  uint64 `json:"next_timestamp,omitempty"`
	IntervalLength uint64 `json:"interval_length,omitempty"`
	// Scans select the remaining pages of the intervals that have begun.
	Scans        []txn.Scan `json:"scans,omitempty"`
	OutcomeCount uint64     `json:"outcome_count,omitempty"`
}

// checkStep has the parameters of one call of checkIndexes.
type checkStep struct {
	transactions       *txn.Client
	distrustedStoreIDs []protocol.StoreID
}

// checkedStores has the stores that a step has found fault with.
type checkedStores struct {
	lackingStoreIDs, silentStoreIDs []protocol.StoreID
	// neededStoreIDs are silent, and may have the only index of a range or are too many of its members.
	neededStoreIDs []protocol.StoreID
}

func (s *checkedStores) addStores(other checkedStores) {
	s.lackingStoreIDs, s.silentStoreIDs = append(s.lackingStoreIDs, other.lackingStoreIDs...), append(s.silentStoreIDs, other.silentStoreIDs...)
	s.neededStoreIDs = append(s.neededStoreIDs, other.neededStoreIDs...)
}

// checkedPage is the result of checkPage.
type checkedPage struct {
	nextScan     *txn.Scan
	outcomeCount int
	checkedStores
}

// runConcurrently calls run with each index below count in a task of its own.
func (r *repairer) runConcurrently(count int, run func(concurrent *repairer, index int) error) error {
	errs, pendingCount := make([]error, count), count
	if count > 0 {
		r.task.Wait(func(done func()) {
			for index := range count {
				eventloop.Spawn(r.Loop, func(task *eventloop.Task) {
					errs[index] = run(&repairer{Options: r.Options, task: task, deadline: r.deadline}, index)
					if pendingCount--; pendingCount == 0 {
						done()
					}
				})
			}
		})
	}
	return cmp.Or(append(errs, nil)...)
}

// checkIndexes checks one page of each begun interval, and advances next.IndexCheck. After any error but errStoresDistrusted, next is invalid.
func (r *repairer) checkIndexes(next *head) error {
	// The check yields to transfers only if no gateway waits for it.
	step, check := checkStep{transactions: r.Transactions.GetBackgroundClient(), distrustedStoreIDs: next.DistrustedStoreIDs}, next.IndexCheck
	isAwaited := r.chooseState(*next) == txn.ArchiveUnchecked
	if isAwaited {
		step.transactions = r.Transactions
	}
	if check.IntervalLength == 0 {
		page, err := r.scanEvidence(step.transactions, txn.Scan{MinTimestamp: 1, Timestamp: next.Timestamp})
		if err != nil {
			return err
		}
		// The first interval ends at any early attempt, so the order of the tails does not matter.
		firstEnd := next.Timestamp
		if len(page.Items) > 0 {
			firstEnd = min(firstEnd, page.Items[0].StartTimestamp)
		}
		check = indexCheck{NextTimestamp: firstEnd + 1, IntervalLength: (next.Timestamp-firstEnd)/intervalCount + 1, Scans: []txn.Scan{{MinTimestamp: 1, Timestamp: firstEnd}}}
	}
	scans := slices.Clone(check.Scans)
	for ; len(scans) < concurrentIntervalCount && check.NextTimestamp <= next.Timestamp; check.NextTimestamp += check.IntervalLength {
		scans = append(scans, txn.Scan{MinTimestamp: check.NextTimestamp, Timestamp: min(check.NextTimestamp+check.IntervalLength-1, next.Timestamp)})
	}
	pages := make([]checkedPage, len(scans))
	err := r.runConcurrently(len(scans), func(concurrent *repairer, index int) (err error) {
		pages[index], err = concurrent.checkPage(step, scans[index])
		return err
	})
	var stores checkedStores
	check.Scans = nil
	for _, page := range pages {
		stores.addStores(page.checkedStores)
		check.OutcomeCount += uint64(page.outcomeCount)
		if page.nextScan != nil {
			check.Scans = append(check.Scans, *page.nextScan)
		}
	}
	if overdueStoreIDs := r.trackSilentStores(stores); isAwaited {
		stores.lackingStoreIDs = append(stores.lackingStoreIDs, overdueStoreIDs...)
	}
	if len(stores.lackingStoreIDs) > 0 {
		return r.distrustStores(next, stores.lackingStoreIDs)
	}
	if next.IndexCheck = check; err == nil && len(check.Scans) == 0 && check.NextTimestamp > next.Timestamp {
		next.AreIndexesVerified = true
		next.VerifiedStoreIDs, err = r.listRequestStores()
	}
	return err
}

// trackSilentStores returns the stores that have been silent in each step for silenceTimeout, and that no range needs.
func (r *repairer) trackSilentStores(stores checkedStores) (overdueStoreIDs []protocol.StoreID) {
	previous, now := r.silenceTimes, r.Loop.Now()
	r.silenceTimes = map[protocol.StoreID]time.Duration{}
	for _, storeID := range stores.silentStoreIDs {
		r.silenceTimes[storeID] = cmp.Or(previous[storeID], now)
		if now-r.silenceTimes[storeID] >= r.Timing.Apply(silenceTimeout) && !slices.Contains(stores.neededStoreIDs, storeID) {
			overdueStoreIDs = append(overdueStoreIDs, storeID)
		}
	}
	return overdueStoreIDs
}

// listRequestStores returns the stores that have a replica of a request range.
func (r *repairer) listRequestStores() (storeIDs []protocol.StoreID, _ error) {
	for key := keyspace.TableRequest.GetStartKey(); keyspace.GetTable(key) == keyspace.TableRequest; {
		descriptor, err := r.describeRange(key)
		if err != nil {
			return nil, err
		}
		for _, member := range descriptor.Replicas {
			storeIDs = append(storeIDs, member.Store)
		}
		key = descriptor.EndKey
	}
	return slices.Compact(slices.Sorted(slices.Values(storeIDs))), nil
}

// distrustStores makes the nodes of storeIDs discard their key indexes. The same pages are then checked again.
func (r *repairer) distrustStores(next *head, storeIDs []protocol.StoreID) error {
	distrusted := slices.Compact(slices.Sorted(slices.Values(slices.Concat(next.DistrustedStoreIDs, storeIDs))))
	if len(distrusted) == len(next.DistrustedStoreIDs) {
		return fmt.Errorf("store_id=%d has not yet discarded a key index that lacks request keys", storeIDs[0])
	}
	r.Logger.Warn("key indexes lack request keys or cannot be checked, and are discarded", "store_ids", distrusted)
	next.DistrustedStoreIDs = distrusted
	next.recordLostKey()
	return errStoresDistrusted
}

// errStoresDistrusted ends a step that has extended DistrustedStoreIDs.
var errStoresDistrusted = errors.New("the head does not yet name each store whose key index lacks a key")

func (r *repairer) checkPage(step checkStep, scan txn.Scan) (checked checkedPage, err error) {
	page, err := r.scanEvidence(step.transactions, scan)
	if err != nil {
		return checked, err
	}
	var digests []txn.Digest
	if r.task.RunBlocking(func() { digests, err = listSortedDigests(page.Items) }); err != nil {
		return checked, err
	}
	checked.nextScan, checked.outcomeCount = page.Next, len(digests)
	var descriptors []protocol.Descriptor
	var batches [][]txn.Digest
	for len(digests) > 0 {
		descriptor, err := r.describeRange(keyspace.AppendRequestKey(nil, digests[0]))
		if err != nil {
			return checked, err
		}
		count, _ := slices.BinarySearchFunc(digests, descriptor.EndKey, func(digest txn.Digest, endKey []byte) int {
			return bytes.Compare(keyspace.AppendRequestKey(nil, digest), endKey)
		})
		descriptors, batches, digests = append(descriptors, descriptor), append(batches, digests[:count]), digests[count:]
	}
	err = r.runConcurrently(len(batches), func(concurrent *repairer, index int) error {
		stores, err := concurrent.findLackingStores(step, descriptors[index].Replicas, batches[index])
		checked.addStores(stores)
		return err
	})
	return checked, err
}

// findLackingStores returns the stores of the members whose key index would prove one of digests absent although it is archived.
func (r *repairer) findLackingStores(step checkStep, members []protocol.Replica, digests []txn.Digest) (checkedStores, error) {
	first, err := r.probeMembers(step, members, digests, 0)
	absent := first.absentDigests
	if err != nil || len(absent) == 0 {
		return first.listSilentStores(members), err
	}
	// An index need not have a key whose row is still hot.
	purgedIDs, err := eventloop.Await(r.task, func(done func([]uint64, error)) { step.transactions.ReadPurgedIDs(absent, r.deadline, done) })
	var archived []txn.Digest
	for index, purgedID := range purgedIDs {
		if purgedID != 0 {
			archived = append(archived, absent[index])
		}
	}
	if err != nil || len(archived) == 0 {
		return checkedStores{}, err
	}
	second, err := r.probeMembers(step, members, archived, slices.Max(purgedIDs))
	stores := second.listSilentStores(members)
	stores.lackingStoreIDs = second.absentStoreIDs
	return stores, err
}

// listSilentStores lets the silent members be distrusted if they are a minority, and another index remains.
func (p probeResult) listSilentStores(members []protocol.Replica) checkedStores {
	if p.hasIndex && 2*len(p.silentStoreIDs) < len(members) {
		return checkedStores{silentStoreIDs: p.silentStoreIDs}
	}
	return checkedStores{silentStoreIDs: p.silentStoreIDs, neededStoreIDs: p.silentStoreIDs}
}

// probeResult has the digests that the key index of any member proves absent, and the stores of those members.
type probeResult struct {
	absentDigests  []txn.Digest
	absentStoreIDs []protocol.StoreID
	// silentStoreIDs have not decided each digest, and are not distrusted yet.
	silentStoreIDs []protocol.StoreID
	// hasIndex means that another member that is not distrusted has an index for all digests.
	hasIndex bool
}

// probeMembers fails unless each member has decided each digest, has no index for it, or is distrusted and proves none absent.
func (r *repairer) probeMembers(step checkStep, members []protocol.Replica, digests []txn.Digest, purgedID uint64) (result probeResult, err error) {
	isAbsent := make([]bool, len(digests))
	err = r.runConcurrently(len(members), func(concurrent *repairer, index int) error {
		member := members[index]
		verdicts, err := eventloop.Await(concurrent.task, func(done func([]keyindex.Verdict, error)) {
			txn.ProbeKeyIndex(r.Router.NewReplicaSender(member.Address), r.getReplicaDeadline(), digests, purgedID, done)
		})
		isDistrusted := slices.Contains(step.distrustedStoreIDs, member.Store)
		// A node that is cut off from its peers stays behind.
		if isUndecided := err == nil && slices.Contains(verdicts, keyindex.VerdictUnknown); isUndecided || errors.Is(err, protocol.ErrNoReplica) || errors.Is(err, protocol.ErrDeadlineExceeded) {
			// A node reads the head before it uses its index again.
			if isDistrusted {
				return nil
			}
			result.silentStoreIDs, err = append(result.silentStoreIDs, member.Store), cmp.Or(err, errors.New("it is loading or behind"))
		}
		if err != nil {
			return fmt.Errorf("probe the key index at address=%s: %w", member.Address, err)
		}
		result.hasIndex = result.hasIndex || !isDistrusted && !slices.Contains(verdicts, keyindex.VerdictUnindexed)
		provesAbsence := func(verdict keyindex.Verdict) bool {
			return verdict == keyindex.VerdictAbsent || verdict == keyindex.VerdictUnverified && !isDistrusted
		}
		if slices.ContainsFunc(verdicts, provesAbsence) {
			result.absentStoreIDs = append(result.absentStoreIDs, member.Store)
		}
		for digestIndex, verdict := range verdicts {
			isAbsent[digestIndex] = isAbsent[digestIndex] || provesAbsence(verdict)
		}
		return nil
	})
	for index, digest := range digests {
		if isAbsent[index] {
			result.absentDigests = append(result.absentDigests, digest)
		}
	}
	return result, err
}

// listSortedDigests returns the request digest of each attempt that has an outcome.
func listSortedDigests(attempts []mvcc.AttemptRow) (digests []txn.Digest, _ error) {
	for _, attempt := range attempts {
		if attempt.Uncommitted != nil {
			digests = append(digests, attempt.Uncommitted.Digest)
		} else if attempt.Committed != nil {
			eventloop.YieldToJobs()
			leaf, err := parseLeaf(attempt.Committed)
			if err != nil {
				return nil, fmt.Errorf("record with transfer_id=%d: %w", attempt.StartTimestamp, err)
			}
			digests = append(digests, leaf.RequestDigest)
		}
	}
	slices.SortFunc(digests, func(first, second txn.Digest) int { return bytes.Compare(first[:], second[:]) })
	return digests, nil
}
