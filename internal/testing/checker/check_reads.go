package checker

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// checkSnapshots compares each balance with the model. The model's totals are zero by construction.
func (c *checker) checkSnapshots() {
	for call := range c.SnapshotCalls.IterateRows() {
		if !c.checkStatus("snapshot", call.Call, codes.NotFound, codes.InvalidArgument) {
			continue
		}
		switch {
		case call.Code == codes.InvalidArgument:
			if bound := c.order.getLowerBound(call.Start); call.RequestedTimestamp <= bound {
				c.addViolation(CheckSnapshots, "read %+v was rejected although timestamp=%d had been reached", *call, bound)
			}
		case call.Code == codes.NotFound:
			timestamp, allExist := cmp.Or(call.RequestedTimestamp, c.order.getLowerBound(call.Start)), true
			for balance := range c.Balances.IterateRange(call.FirstBalance, call.BalanceCount) {
				allExist = allExist && c.ledger.accounts[balance.Account].existsAt(timestamp)
			}
			if allExist {
				c.addViolation(CheckSnapshots, "read %+v failed although all its accounts existed at timestamp=%d", *call, timestamp)
			}
		case call.RequestedTimestamp != 0 && call.RequestedTimestamp != call.Timestamp:
			c.addViolation(CheckSnapshots, "read %+v used another timestamp", *call)
		default:
			c.checkBalances(call)
		}
	}
}

func (c *checker) checkBalances(call *SnapshotCall) {
	for balance := range c.Balances.IterateRange(call.FirstBalance, call.BalanceCount) {
		account := &c.ledger.accounts[balance.Account]
		if !account.existsAt(call.Timestamp) || call.HasSettings && call.Settings != account.opening.Settings {
			c.addViolation(CheckSnapshots, "read %+v of account %d disagrees with the opening %+v", *call, balance.Account, account.opening)
		} else if expected := account.getTerms(call.Timestamp).Terms; call.HasSettings && call.Terms != expected {
			c.addViolation(CheckSnapshots, "read %+v of account %d differs from the terms %+v", *call, balance.Account, expected)
		} else if expected := account.getBalance(account.countEntries(call.Timestamp)); balance.Balance != expected {
			c.addViolation(CheckSnapshots, "read %+v of account %d has balance=%d, expected %d", *call, balance.Account, balance.Balance, expected)
		}
	}
}

func (c *checker) checkStatements() {
	for call := range c.StatementCalls.IterateRows() {
		if !c.checkStatus("statement_page", call.Call, codes.NotFound) {
			continue
		}
		account := &c.ledger.accounts[call.Account]
		switch {
		case call.Code == codes.NotFound:
			if !call.isFirstPage() || account.existsAt(c.order.getLowerBound(call.Start)) {
				c.addViolation(CheckStatements, "page %+v failed although the account existed", *call)
			}
		case !account.existsAt(call.Timestamp), !call.isFirstPage() && call.Timestamp != call.FirstPageTimestamp:
			c.addViolation(CheckStatements, "page %+v has a timestamp before the opening, or other than that of the first page", *call)
		default:
			c.checkPage(call, account)
		}
	}
}

func (c *checker) checkPage(call *StatementCall, account *accountModel) {
	startIndex := account.countEntries(max(call.MinTimestamp, 1) - 1)
	endIndex := account.countEntries(min(call.Timestamp, cmp.Or(call.MaxTimestamp, math.MaxUint64)))
	remainingCount := max(0, endIndex-startIndex) - int(call.PrecedingCount)
	count := int(call.EntryCount)
	if count > min(remainingCount, int(call.PageSize)) || count < remainingCount && !call.HasNextPage {
		c.addViolation(CheckStatements, "page %+v has the wrong length: %d entries remained", *call, remainingCount)
		return
	}
	var digest, detailsDigest uint64
	for position := int(call.PrecedingCount); position < int(call.PrecedingCount)+count; position++ {
		index := startIndex + position
		if call.IsDescending {
			index = endIndex - 1 - position
		}
		detailsHash := account.entries[index].detailsHash
		if call.isAmountsOnly() {
			detailsHash = hashDetails(&kaldenv1.Entry{})
		}
		digest, detailsDigest = addEntry(digest, account.getEntry(index)), addDetails(detailsDigest, detailsHash)
	}
	if digest != call.Digest {
		c.addViolation(CheckStatements, "page %+v differs from the log, whose matching entries are %d to %d", *call, startIndex+1, endIndex)
	} else if detailsDigest != call.DetailsDigest {
		c.addViolation(CheckStatements, "page %+v has other details than the records of entries %d to %d", *call, startIndex+1, endIndex)
	}
}

// servedRecordTypes are those that GetEvidence returns.
var servedRecordTypes = []evidence.RecordType{evidence.TypeTransfer, evidence.TypeHold, evidence.TypeHoldUpdate, evidence.TypeVoid, evidence.TypeExpiry, evidence.TypeAccountUpdate}

func (c *checker) checkEvidence() {
	for call := range c.EvidenceCalls.IterateRows() {
		if !c.checkStatus("evidence", call.Call, codes.NotFound) {
			continue
		}
		leaf := c.findLeaf(call.TransferID)
		if call.Code == codes.OK && (leaf == nil || getHashPrefix(leaf.Hash) != call.LeafHashPrefix || leaf.Fingerprint != call.Fingerprint) {
			c.addViolation(CheckEvidence, "read %+v differs from the sealed record %+v", *call, leaf)
		}
		if call.Code == codes.NotFound && leaf != nil && slices.Contains(servedRecordTypes, leaf.Type) && leaf.CommitTimestamp <= c.order.getLowerBound(call.Start) {
			c.addViolation(CheckEvidence, "read %+v missed a transfer with commit_timestamp=%d, which preceded it", *call, leaf.CommitTimestamp)
		}
	}
}

// checkCheckpoints requires each checkpoint to be the prefix of the final log up to its timestamp,
// so that no two conflict.
func (c *checker) checkCheckpoints() {
	var calls []*CheckpointCall
	for call := range c.CheckpointCalls.IterateRows() {
		if c.checkStatus("checkpoint", call.Call) {
			calls = append(calls, call)
		}
	}
	slices.SortStableFunc(calls, func(left, right *CheckpointCall) int { return cmp.Compare(left.Timestamp, right.Timestamp) })
	var tree evidence.Tree
	var newer realTimeOrder
	for _, call := range calls {
		newer.returned = append(newer.returned, observation{call.End, call.Timestamp})
	}
	newer.sortObservations()
	for _, call := range calls {
		for tree.Size < uint64(len(c.Log)) && c.Log[tree.Size].CommitTimestamp <= call.Timestamp {
			tree.AppendSubtree(0, c.Log[tree.Size].Hash, nil)
		}
		switch {
		case call.TreeSize != tree.Size || call.RootHash != tree.ComputeRoot(nil):
			c.addViolation(CheckCheckpoints, "checkpoint %+v is not the tree of the %d records up to its timestamp", *call, tree.Size)
		case call.Timestamp < newer.getLowerBound(call.Start):
			c.addViolation(CheckCheckpoints, "checkpoint %+v is older than one that was returned before it", *call)
		case call.IsCurrent && call.Timestamp < c.order.getLowerBound(call.Start):
			c.addViolation(CheckCheckpoints, "checkpoint %+v does not cover what was acknowledged before it", *call)
		}
	}
}
