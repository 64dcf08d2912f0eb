package workload

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// This file compares the counterparties and references of statement entries with the sent transfers, in constant memory.
// A table has the recent commits. A reference has a checksum of its transfer, which verifies an entry of any age.

const (
	// commitTableBits gives a commitTable of 14 MiB.
	commitTableBits = 18
	// goldenRatioMultiplier spreads the low bits of a timestamp over the high bits of its product.
	goldenRatioMultiplier = 0x9e3779b97f4a7c15
)

// commitTable has the last acknowledged transfer for each hash of a transfer ID. It holds no pointer, and is safe for concurrent use.
type commitTable []commitSlot

type commitSlot struct {
	mutex    sync.Mutex
	transfer transfer
}

func (c commitTable) getSlot(transferID uint64) *commitSlot {
	return &c[transferID*goldenRatioMultiplier>>(64-commitTableBits)]
}

func (c commitTable) storeTransfer(t *transfer) {
	slot := c.getSlot(t.transferID)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	slot.transfer = *t
}

func (c commitTable) findTransfer(transferID uint64) (_ transfer, exists bool) {
	slot := c.getSlot(transferID)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	return slot.transfer, slot.transfer.transferID == transferID
}

// formatReference returns requestKey and a checksum of all arguments in 8 hexadecimal digits, or "" without a.hasReferences.
func (a *accountSet) formatReference(requestKey, debitID, creditID string, amount int64) string {
	if !a.hasReferences {
		return ""
	}
	input := append(append(append(make([]byte, 0, 64), requestKey...), debitID...), creditID...)
	var checksum [4]byte
	binary.BigEndian.PutUint32(checksum[:], crc32.ChecksumIEEE(binary.BigEndian.AppendUint64(input, uint64(amount))))
	return string(hex.AppendEncode(input[:len(requestKey)], checksum[:]))
}

// checkPageDetails checks the first entry of a nonempty page, and one of the others that its snapshot selects.
func (h *history) checkPageDetails(accountID string, page *kaldenv1.ListEntriesResponse) {
	sample := append(make([]*kaldenv1.Entry, 0, 2), page.Entries[0])
	if others := page.Entries[1:]; len(others) > 0 {
		sample = append(sample, others[(page.Timestamp*goldenRatioMultiplier>>32)%uint64(len(others))])
	}
	for _, entry := range sample {
		if err := h.checkEntryDetails(accountID, entry); err != nil {
			h.addViolation("statement of %q has the entry {%v}: %v", accountID, entry, err)
		}
	}
}

func (h *history) checkEntryDetails(accountID string, entry *kaldenv1.Entry) error {
	accounts := h.accounts
	sent, isRecent := h.commits.findTransfer(entry.TransferId)
	if !isRecent && accounts.isMerchantShared && accountID == accounts.merchantID {
		return nil // Any other client may have sent it.
	}
	if len(entry.CounterpartyAccountIds) != 1 || entry.CounterpartyAccountIds[0] == accountID {
		return errors.New("expected one other account in counterparty_account_ids")
	}
	debitID, creditID, amount := entry.CounterpartyAccountIds[0], accountID, entry.Amount
	if amount < 0 {
		debitID, creditID, amount = creditID, debitID, -amount
	}
	requestKey := entry.Reference[:min(len(entry.Reference), requestKeyLength)]
	switch {
	case isRecent:
		sentDebitID, sentCreditID := accounts.getID(int(sent.debitIndex)), accounts.getID(int(sent.creditIndex))
		if debitID != sentDebitID || creditID != sentCreditID || amount != sent.amount || entry.CommitTimestamp != sent.commitTimestamp {
			return fmt.Errorf("the acknowledged transfer has amount=%d from %q to %q at commit_timestamp=%d", sent.amount, sentDebitID, sentCreditID, sent.commitTimestamp)
		}
		requestKey = sent.getRequestKey()
	case amount == fundingAmount:
		if debitID != accounts.sourceID || entry.Reference != "" {
			return fmt.Errorf("expected a funding from %q without a reference", accounts.sourceID)
		}
		return nil
	}
	if expected := accounts.formatReference(requestKey, debitID, creditID, amount); entry.Reference != expected {
		return fmt.Errorf("expected reference=%q for these accounts and this amount", expected)
	}
	if isRecent || accounts.hasReferences {
		h.checkedEntryCount.Add(1)
	}
	return nil
}
