package ledger

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// Limits of the public API.
const (
	// MaxBatchSize is the largest number of items in a batch, a stream message or a balance read.
	MaxBatchSize = 10_000
	// MaxPostingCount is the largest number of postings in a transfer.
	MaxPostingCount = 128
	// MaxPageSize is the largest number of entries in a statement page.
	MaxPageSize = 1000
	// DefaultPageSize applies to a page_size of 0.
	DefaultPageSize = 100

	maxAccountIDLength  = 64
	maxRequestKeyLength = 128
	maxReferenceLength  = 140
	maxExternalIDLength = 35
	maxSourceIDSize     = 128
	minCurrencyLength   = 3
	maxCurrencyLength   = 12
	// maxQuotedLength bounds the bytes of a rejected value that an error message repeats.
	maxQuotedLength = 160
)

// fieldError is invalid input. Its text starts with the name of the field.
type fieldError string

func (e fieldError) Error() string { return string(e) }

// GRPCStatus makes the error an InvalidArgument status.
func (e fieldError) GRPCStatus() *status.Status { return status.New(codes.InvalidArgument, string(e)) }

func newFieldError(format string, arguments ...any) error {
	return fieldError(fmt.Sprintf(format, arguments...))
}

// quoteValue returns value as a quoted string of bounded length that is valid UTF-8.
func quoteValue(value string) string {
	if len(value) > maxQuotedLength {
		return fmt.Sprintf("%q... (%d bytes)", value[:maxQuotedLength], len(value))
	}
	return strconv.Quote(value)
}

// ValidateBatchSize returns an InvalidArgument error if the list in field has too many items.
func ValidateBatchSize(field string, itemCount int) error {
	if itemCount > MaxBatchSize {
		return newFieldError("%s has %d items, expected at most %d", field, itemCount, MaxBatchSize)
	}
	return nil
}

// ValidateAccountID returns an InvalidArgument error that names field if accountID is malformed.
func ValidateAccountID(field, accountID string) error {
	return accountIDSyntax.validateName(field, accountID)
}

func validateRequestKey(requestKey string) error {
	return requestKeySyntax.validateName("request_key", requestKey)
}

var (
	accountIDSyntax  = newNameSyntax("._:-", maxAccountIDLength)
	requestKeySyntax = newNameSyntax("._:/+=-", maxRequestKeyLength)
)

// nameSyntax admits ASCII letters, digits and punctuation.
type nameSyntax struct {
	punctuation string
	maxLength   int
	// isAllowed is a table because random request keys defeat branch prediction.
	isAllowed [256]bool
}

func newNameSyntax(punctuation string, maxLength int) *nameSyntax {
	syntax := &nameSyntax{punctuation: punctuation, maxLength: maxLength}
	for _, character := range "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789" + punctuation {
		syntax.isAllowed[character] = true
	}
	return syntax
}

// validateName refuses "." and "..", which no encoding preserves as a segment of a URL path.
func (s *nameSyntax) validateName(field, name string) error {
	isValid := name != "" && len(name) <= s.maxLength && name != "." && name != ".."
	for index := 0; isValid && index < len(name); index++ {
		isValid = s.isAllowed[name[index]]
	}
	if !isValid {
		return newFieldError(`%s=%s must be 1 to %d characters of [A-Za-z0-9%s], other than "." and ".."`,
			field, quoteValue(name), s.maxLength, s.punctuation)
	}
	return nil
}

func validateCurrency(currency string) error {
	isValid := len(currency) >= minCurrencyLength && len(currency) <= maxCurrencyLength
	for index := 0; isValid && index < len(currency); index++ {
		character := currency[index]
		isValid = 'A' <= character && character <= 'Z' || index > 0 && '0' <= character && character <= '9'
	}
	if !isValid {
		return newFieldError("currency=%s must be %d to %d characters of [A-Z0-9], starting with a letter, such as EUR",
			quoteValue(currency), minCurrencyLength, maxCurrencyLength)
	}
	return nil
}

func validateTransfer(request *kaldenv1.TransferRequest) error {
	if err := validateRequestKey(request.GetRequestKey()); err != nil {
		return err
	}
	if count := len(request.Postings); count == 0 || count > MaxPostingCount {
		return newFieldError("postings has %d items, expected 1 to %d", count, MaxPostingCount)
	}
	for index, posting := range request.Postings {
		if err := validatePosting(posting); err != nil {
			return newFieldError("postings[%d].%v", index, err)
		}
	}
	if err := validateValueDate(request.ValueDate); err != nil {
		return err
	}
	return cmp.Or(validateReference(request.Reference), ValidateExternalID(request.ExternalId))
}

func validateValueDate(valueDate string) error {
	if valueDate == "" {
		return nil
	}
	if _, err := time.Parse(time.DateOnly, valueDate); err != nil {
		return newFieldError("value_date=%s must be a calendar date in the format YYYY-MM-DD", quoteValue(valueDate))
	}
	return nil
}

func validateRecordID(field string, id uint64) error {
	if id == 0 || id > math.MaxInt64 {
		return newFieldError("%s=%d must be the transfer_id of a result, which is 1 to %d", field, id, int64(math.MaxInt64))
	}
	return nil
}

func validateOverdraftLimit(limit int64) error {
	if limit < 0 {
		return newFieldError("overdraft_limit=%d must not be negative", limit)
	}
	return nil
}

// NormalizeOriginalTime returns text, which may be empty, in UTC with nine fractional digits.
func NormalizeOriginalTime(text string) (string, error) {
	if text == "" {
		return "", nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if parsed = parsed.UTC(); err != nil || parsed.Year() < 1 || parsed.Year() > 9999 {
		return "", newFieldError("original_time=%s must be a time in RFC 3339, such as 2019-03-01T14:30:00+01:00", quoteValue(text))
	}
	return FormatTime(parsed), nil
}

func validateReference(reference string) error {
	if !utf8.ValidString(reference) {
		return newFieldError("reference=%s must be valid UTF-8", quoteValue(reference))
	}
	if length := utf8.RuneCountInString(reference); length > maxReferenceLength {
		return newFieldError("reference=%s has %d characters, expected at most %d",
			quoteValue(reference), length, maxReferenceLength)
	}
	return nil
}

// ValidateExternalID returns an InvalidArgument error unless externalID is empty or fits camt.053's EndToEndId unchanged.
func ValidateExternalID(externalID string) error {
	isForbidden := func(character rune) bool {
		return unicode.IsControl(character) || character == 0xfffe || character == 0xffff
	}
	if !utf8.ValidString(externalID) || strings.ContainsFunc(externalID, isForbidden) {
		return newFieldError("external_id=%s must be valid UTF-8 without control characters", quoteValue(externalID))
	}
	if length := utf8.RuneCountInString(externalID); length > maxExternalIDLength {
		return newFieldError("external_id=%s has %d characters, expected at most %d", quoteValue(externalID), length, maxExternalIDLength)
	}
	return nil
}

// ValidateSourceID returns an InvalidArgument error unless sourceID is empty or valid in an imported transfer.
func ValidateSourceID(sourceID string) error {
	if len(sourceID) > maxSourceIDSize || !utf8.ValidString(sourceID) || strings.ContainsFunc(sourceID, unicode.IsControl) {
		return newFieldError("source_id=%s must be at most %d bytes of UTF-8 without control characters", quoteValue(sourceID), maxSourceIDSize)
	}
	return nil
}

func validatePosting(posting *kaldenv1.Posting) error {
	if err := ValidateAccountID("debit_account_id", posting.GetDebitAccountId()); err != nil {
		return err
	}
	if err := ValidateAccountID("credit_account_id", posting.CreditAccountId); err != nil {
		return err
	}
	if posting.CreditAccountId == posting.DebitAccountId {
		return newFieldError("credit_account_id=%q must differ from debit_account_id", posting.CreditAccountId)
	}
	if posting.Amount <= 0 {
		return newFieldError("amount=%d must be positive", posting.Amount)
	}
	return validateCurrency(posting.Currency)
}
