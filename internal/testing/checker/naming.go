package checker

import (
	"encoding/binary"
	"hash/fnv"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// unknownIndex stands for a name that the traffic did not generate.
const unknownIndex = math.MaxUint32

var currencies = []string{"EUR", "USD", "JPY"}

// styles are the value dates and reference suffixes. Some differ in only one of the two.
var styles = []struct{ valueDate, suffix string }{
	{"", ""},
	{"2027-01-31", ""},
	{"2027-01-31", "<a href=\"x\">&amp;\\u0041\n\x00"},
	{"", "Zoë 支払 \u2028🧾"},
}

// accountPrefixes spreads the accounts over the key space, so that they fall into several ranges. Two of them are
// classes, so that the debits and the credits of a trial balance's row differ.
var accountPrefixes = [...]string{"0-", "A:", "a-", "7-", "M-", "m-", "z:"}

func formatAccountID(account uint32) string {
	return accountPrefixes[account%uint32(len(accountPrefixes))] + strconv.FormatUint(uint64(account), 10)
}

func parseIndex(text string) uint32 {
	index, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return unknownIndex
	}
	return uint32(index)
}

func parseAccountID(accountID string) uint32 {
	if account := parseIndex(accountID[strings.IndexAny(accountID, "-:")+1:]); formatAccountID(account) == accountID {
		return account
	}
	return unknownIndex
}

// parseRefusedAccount returns the account that message quotes.
func parseRefusedAccount(message string) uint32 {
	_, rest, _ := strings.Cut(message, `"`)
	accountID, _, _ := strings.Cut(rest, `"`)
	return parseAccountID(accountID)
}

func parseSettings(currency string, allowNegative bool) Account {
	return Account{Currency: uint8(slices.Index(currencies, currency)), AllowNegative: allowNegative}
}

// parseReference returns the key of the transfer that has reference.
func parseReference(reference string) uint32 {
	number, _, _ := strings.Cut(reference, " ")
	return parseIndex(number)
}

func (h *History) getCallerIndex(key uint32) int { return int(key) % len(h.Callers) }

// formatRequestKey gives all callers the same names, which tests that keys are scoped to a caller.
func (h *History) formatRequestKey(key uint32) string {
	return "k-" + strconv.Itoa(int(key)/len(h.Callers))
}

func (h *History) buildRequest(key uint32, body Body) *kaldenv1.TransferRequest {
	return &kaldenv1.TransferRequest{
		RequestKey: h.formatRequestKey(key),
		Postings:   formatPostings(h.listPostings(body)),
		ValueDate:  styles[body.Style].valueDate,
		Reference:  strconv.Itoa(int(key)) + " " + styles[body.Style].suffix,
		ExternalId: h.formatExternalID(key),
	}
}

// SubjectCount is the number of owner IDs, and of external IDs, in a traffic with Options.HasSearchFields.
const SubjectCount = 12

// FormatSubject returns an owner ID or an external ID. Some are prefixes of others.
func FormatSubject(index uint32) string { return "s" + strconv.Itoa(int(index%SubjectCount)) }

func (h *History) formatExternalID(key uint32) string {
	if !h.HasSearchFields || key%5 == 0 {
		return ""
	}
	return FormatSubject(key)
}

func formatPostings(postings []Posting) (formatted []*kaldenv1.Posting) {
	for _, posting := range postings {
		formatted = append(formatted, &kaldenv1.Posting{
			DebitAccountId: formatAccountID(posting.Debit), CreditAccountId: formatAccountID(posting.Credit),
			Amount: posting.Amount, Currency: currencies[posting.Currency],
		})
	}
	return formatted
}

// buildRecord returns the record that body must produce as a plain transfer, without its transfer ID and key ID.
func (h *History) buildRecord(key uint32, body Body) evidence.Record {
	request, caller := h.buildRequest(key, body), h.Callers[h.getCallerIndex(key)]
	return evidence.Record{
		Header:   evidence.Header{Caller: caller, RequestDigest: evidence.ComputeRequestDigest(caller, request.RequestKey)},
		Type:     evidence.TypeTransfer,
		Transfer: convertTransfer(request.Postings, request.ValueDate, request.Reference),
	}
}

func convertTransfer(postings []*kaldenv1.Posting, valueDate, reference string) evidence.Transfer {
	transfer := evidence.Transfer{ValueDate: valueDate, Reference: reference}
	for _, posting := range postings {
		transfer.Postings = append(transfer.Postings, evidence.Posting{
			DebitAccountID: posting.DebitAccountId, CreditAccountID: posting.CreditAccountId, Amount: posting.Amount, Currency: posting.Currency,
		})
	}
	return transfer
}

// computeFingerprint hashes the fields of a record that its request and the ledger's state determine.
func computeFingerprint(record *evidence.Record) uint64 {
	hash, unsigned := fnv.New64a(), *record
	unsigned.Header = evidence.Header{RequestDigest: record.RequestDigest, Caller: record.Caller}
	_, _ = hash.Write(evidence.AppendRecord(make([]byte, 0, 256), &unsigned))
	return hash.Sum64()
}

func getHashPrefix(hash [32]byte) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// hashDetails covers the fields that a statement takes from the record of entry.
func hashDetails(entry *kaldenv1.Entry) uint64 {
	encoded := binary.AppendUvarint(binary.AppendUvarint(make([]byte, 0, 256), entry.Reverses), entry.HoldId)
	for _, text := range append([]string{entry.CommitTime, entry.Reference, entry.ValueDate, entry.OriginalTime, entry.ExternalId, entry.SourceId}, entry.CounterpartyAccountIds...) {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(text))), text...)
	}
	return xxhash.Sum64(encoded)
}

func addDetails(digest, detailsHash uint64) uint64 {
	return addEntry(digest, &kaldenv1.Entry{TransferId: detailsHash})
}

// addEntry extends the digest of a statement page. Each step is a bijection of digest, so a single
// wrong field always changes the result.
func addEntry(digest uint64, entry *kaldenv1.Entry) uint64 {
	for _, field := range [...]uint64{entry.SequenceNumber, entry.TransferId, entry.CommitTimestamp, uint64(entry.Amount), uint64(entry.Balance)} {
		digest = (digest ^ field) * 0x9e3779b97f4a7c15
		digest ^= digest >> 32
	}
	return digest
}
