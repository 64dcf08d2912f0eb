package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// ledgerModel is the result of executing the log serially.
type ledgerModel struct {
	accounts []accountModel
	// leavesByID holds the indexes of the log in transfer ID order.
	leavesByID []uint32
	// records holds, by transfer ID, the holds and the records that calls name.
	records map[uint64]*recordModel
}

type accountModel struct {
	// opening is nil if the account never existed.
	opening *Leaf
	entries []entryModel
	terms   []termsModel
}

type entryModel struct {
	leaf        *Leaf
	balance     int64
	detailsHash uint64
}

// hashExpectedDetails is hashDetails for the entry that transfer, which leaf has committed, gives account.
func hashExpectedDetails(leaf *Leaf, transfer *evidence.Transfer, account uint32) uint64 {
	entry := &kaldenv1.Entry{
		CommitTime: time.Unix(0, int64(leaf.CommitTimestamp)).UTC().Format("2006-01-02T15:04:05.000000000Z"), Reference: transfer.Reference, ValueDate: transfer.ValueDate,
		OriginalTime: transfer.OriginalTime, ExternalId: transfer.ExternalID, SourceId: transfer.SourceID, Reverses: transfer.Reverses, CounterpartyAccountIds: transfer.ListCounterparties(formatAccountID(account)),
	}
	if transfer.Capture != nil {
		entry.HoldId = transfer.Capture.HoldID
	}
	return hashDetails(entry)
}

func (a *accountModel) existsAt(timestamp uint64) bool {
	return a.opening != nil && a.opening.CommitTimestamp <= timestamp
}

// countEntries returns the number of entries that committed at or before timestamp.
func (a *accountModel) countEntries(timestamp uint64) int {
	return sort.Search(len(a.entries), func(index int) bool { return a.entries[index].leaf.CommitTimestamp > timestamp })
}

// getBalance returns the balance after the first entryCount entries.
func (a *accountModel) getBalance(entryCount int) int64 {
	if entryCount == 0 {
		return 0
	}
	return a.entries[entryCount-1].balance
}

func (a *accountModel) getEntry(index int) *kaldenv1.Entry {
	entry := a.entries[index]
	return &kaldenv1.Entry{
		SequenceNumber: uint64(index + 1), TransferId: entry.leaf.TransferID, CommitTimestamp: entry.leaf.CommitTimestamp,
		Amount: entry.balance - a.getBalance(index), Balance: entry.balance,
	}
}

func (h *History) listPostings(body Body) []Posting {
	postings := make([]Posting, 0, body.PostingCount)
	for posting := range h.Postings.IterateRange(body.FirstPosting, uint32(body.PostingCount)) {
		postings = append(postings, *posting)
	}
	return postings
}

func (h *History) isValid(body Body) bool {
	for posting := range h.Postings.IterateRange(body.FirstPosting, uint32(body.PostingCount)) {
		if posting.Amount <= 0 || posting.Debit == posting.Credit {
			return false
		}
	}
	return body.PostingCount > 0 || body.OperationNumber != 0
}

// replayLog builds the model, and checks that each record was legal at its position.
func (c *checker) replayLog() {
	c.ledger.accounts = make([]accountModel, c.Accounts.Length)
	for index := range c.Log {
		leaf := &c.Log[index]
		c.ledger.leavesByID = append(c.ledger.leavesByID, uint32(index))
		if leaf.TransferID >= leaf.CommitTimestamp || index > 0 && c.Log[index-1].CommitTimestamp >= leaf.CommitTimestamp {
			c.addViolation(CheckTimestamps, "record %d has commit_timestamp=%d, not above its transfer_id=%d and the preceding commit", index, leaf.CommitTimestamp, leaf.TransferID)
		}
		var committed plan
		switch {
		case leaf.Type == evidence.TypeKeyChange, leaf.Type == evidence.TypeStateSecret, leaf.Type == evidence.TypeStateRoot, leaf.Type == evidence.TypeAdminAction:
		case leaf.Type == evidence.TypeExpiry:
			committed = c.replayExpiry(leaf)
		case leaf.ImportedNumber != 0:
			committed = c.replayImported(leaf)
		case leaf.Type != evidence.TypeOpening && leaf.Subject < c.Keys.Length:
			committed = c.replayRequest(leaf)
		case leaf.Type != evidence.TypeOpening || leaf.Subject >= c.Accounts.Length:
			c.addViolation(CheckEvidence, "record %d of type=%s matches no request", index, leaf.Type)
		case c.ledger.accounts[leaf.Subject].opening != nil:
			c.addViolation(CheckAtMostOnce, "record %d opens account %d a second time", index, leaf.Subject)
		default:
			c.ledger.accounts[leaf.Subject].opening = leaf
		}
		for _, change := range committed.changes {
			c.replayChange(leaf, &committed.record.Transfer, change)
		}
		if c.replayLinks(leaf, &committed); committed.record.Type == evidence.TypeTransfer {
			c.search.replayTransfer(leaf, &committed.record.Transfer)
		}
	}
	c.search.saveTotalsBefore(math.MaxUint64)
	slices.SortFunc(c.ledger.leavesByID, func(left, right uint32) int { return cmp.Compare(c.Log[left].TransferID, c.Log[right].TransferID) })
}

// replayRequest returns the plan of the body that leaf has committed.
func (c *checker) replayRequest(leaf *Leaf) (p plan) {
	key, bodies := &c.keys[leaf.Subject], c.Keys.GetRow(leaf.Subject).Bodies
	bodyIndex := slices.IndexFunc(bodies[:], func(body Body) bool {
		p = c.planBody(leaf.Subject, body, math.MaxUint64)
		return c.isValid(body) && p.reason == 0 && computeFingerprint(&p.record) == leaf.Fingerprint
	})
	if bodyIndex < 0 {
		c.addViolation(CheckEvidence, "the record of transfer_id=%d differs from what every valid body of key %d writes at its position: operation=%+v",
			leaf.TransferID, leaf.Subject, c.getOperation(bodies[0]))
		return plan{}
	}
	if key.leaf != nil {
		c.addViolation(CheckAtMostOnce, "key %d committed as transfer_id=%d and as transfer_id=%d", leaf.Subject, key.leaf.TransferID, leaf.TransferID)
	}
	key.leaf, key.excludedBodies[1-bodyIndex] = leaf, true
	return p
}

// findLeaf returns nil if the log has no record with transferID.
func (c *checker) findLeaf(transferID uint64) *Leaf {
	position, isFound := slices.BinarySearchFunc(c.ledger.leavesByID, transferID, func(index uint32, target uint64) int {
		return cmp.Compare(c.Log[index].TransferID, target)
	})
	if !isFound {
		return nil
	}
	return &c.Log[c.ledger.leavesByID[position]]
}

// checkSignatures requires a key that the root key certified earlier in the log.
func (c *checker) checkSignatures() {
	certificates := map[evidence.KeyID]*evidence.KeyChange{}
	for _, index := range slices.Sorted(maps.Keys(c.SampledLeaves)) {
		leaf, err := evidence.ParseLeaf(c.SampledLeaves[index])
		switch {
		case err != nil:
		case leaf.Type == evidence.TypeKeyChange:
			certificates[leaf.KeyID], err = leaf.KeyChange, leaf.KeyChange.CheckIssuer(c.RootKey)
		case certificates[leaf.KeyID] == nil:
			c.addViolation(CheckEvidence, "record %d is signed by key %s, which no earlier record certifies", index, leaf.KeyID)
		default:
			err = leaf.CheckSignature(certificates[leaf.KeyID], nil)
		}
		if err != nil {
			c.addViolation(CheckEvidence, "record %d: %v", index, err)
		}
	}
}
