package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/kalden/kalden/evidence"
)

// MaxPrefixCount limits each list of a Scope.
const MaxPrefixCount = 256

// prefixPattern matches every nonempty prefix of an account ID.
var prefixPattern = regexp.MustCompile(`^[A-Za-z0-9._:-]{1,64}$`)

// Scope limits a credential to the accounts whose IDs start with one of its prefixes. A nil list sets no limit.
type Scope struct {
	DebitPrefixes  Prefixes `json:"debit_prefixes,omitzero"`
	CreditPrefixes Prefixes `json:"credit_prefixes,omitzero"`
	ReadPrefixes   Prefixes `json:"read_prefixes,omitzero"`
}

// Prefixes is one list of a Scope.
type Prefixes []string

// UnmarshalJSON reads null as an empty list, which validation refuses. A nil list would set no limit.
func (p *Prefixes) UnmarshalJSON(encoded []byte) error {
	var prefixes []string
	err := json.Unmarshal(encoded, &prefixes)
	*p = append(Prefixes{}, prefixes...)
	return err
}

// IsLimited reports whether the scope has any list.
func (s *Scope) IsLimited() bool {
	return s.DebitPrefixes != nil || s.CreditPrefixes != nil || s.LimitsReads()
}

// LimitsReads reports whether the scope has read prefixes.
func (s *Scope) LimitsReads() bool { return s.ReadPrefixes != nil }

// CanUseRole reports whether the scope is compatible with role. The methods of RoleAudit and RoleMonitor can show any
// account, and those of RoleBackup and RoleAdmin can also affect any.
func (s *Scope) CanUseRole(role Role) bool {
	switch role {
	case RoleAudit, RoleMonitor:
		return !s.LimitsReads()
	case RoleBackup, RoleAdmin:
		return !s.IsLimited()
	default:
		return true
	}
}

// CanDebit reports whether accountID may be the debit account of a posting or hold. It also permits an account update.
func (s *Scope) CanDebit(accountID string) bool {
	return s.DebitPrefixes == nil || hasAnyPrefix(accountID, s.DebitPrefixes)
}

// CanCredit reports whether accountID may be the credit account of a posting or hold.
func (s *Scope) CanCredit(accountID string) bool {
	return s.CreditPrefixes == nil || hasAnyPrefix(accountID, s.CreditPrefixes)
}

// CanRead reports whether the balance and the statement of accountID may be read.
func (s *Scope) CanRead(accountID string) bool {
	return s.ReadPrefixes == nil || hasAnyPrefix(accountID, s.ReadPrefixes)
}

// CanReadRefusal reports whether the lookup of a request key may name accountID as the cause of its refusal.
func (s *Scope) CanReadRefusal(accountID string) bool {
	return s.CanRead(accountID) || hasAnyPrefix(accountID, s.DebitPrefixes) || hasAnyPrefix(accountID, s.CreditPrefixes)
}

// CanReadRecord reports whether record may be read. Each posting needs one readable account, whose statement names the
// other as its counterparty. With read prefixes, a type that has no case here is unreadable.
func (s *Scope) CanReadRecord(record *evidence.Record) bool {
	isUnreadable := func(posting evidence.Posting) bool {
		return !s.CanRead(posting.DebitAccountID) && !s.CanRead(posting.CreditAccountID)
	}
	switch record.Type {
	case evidence.TypeTransfer:
		return !slices.ContainsFunc(record.Transfer.Postings, isUnreadable)
	case evidence.TypeHold:
		return !isUnreadable(record.Hold.Posting)
	case evidence.TypeVoid, evidence.TypeExpiry:
		return s.CanRead(record.Release.DebitAccountID)
	case evidence.TypeHoldUpdate:
		return s.CanRead(record.HoldUpdate.DebitAccountID)
	case evidence.TypeOpening:
		return s.CanRead(record.Opening.AccountID)
	case evidence.TypeAccountUpdate:
		return s.CanRead(record.Update.AccountID)
	case evidence.TypeKeyChange, evidence.TypeStateRoot:
		return true
	default:
		return !s.LimitsReads()
	}
}

// CanChangeHold reports whether record is a hold that may be captured, voided or updated: one that the scope could create.
func (s *Scope) CanChangeHold(record *evidence.Record) bool {
	return record.Type == evidence.TypeHold && s.CanDebit(record.Hold.DebitAccountID) && s.CanCredit(record.Hold.CreditAccountID)
}

// CanReverse reports whether record is a transfer whose inverse the scope could post.
func (s *Scope) CanReverse(record *evidence.Record) bool {
	return record.Type == evidence.TypeTransfer && !slices.ContainsFunc(record.Transfer.Postings, func(posting evidence.Posting) bool {
		return !s.CanDebit(posting.CreditAccountID) || !s.CanCredit(posting.DebitAccountID)
	})
}

func hasAnyPrefix(accountID string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(accountID, prefix) })
}

func (s *Scope) validateScope() error {
	return errors.Join(validatePrefixes("debit_prefixes", s.DebitPrefixes), validatePrefixes("credit_prefixes", s.CreditPrefixes), validatePrefixes("read_prefixes", s.ReadPrefixes))
}

// validatePrefixes refuses an empty list and an empty prefix, which an unset shell variable produces.
func validatePrefixes(field string, prefixes []string) error {
	if prefixes != nil && (len(prefixes) == 0 || len(prefixes) > MaxPrefixCount) {
		return fmt.Errorf("%s has %d prefixes, expected 1 to %d", field, len(prefixes), MaxPrefixCount)
	}
	for index, prefix := range prefixes {
		if !prefixPattern.MatchString(prefix) {
			return fmt.Errorf("%s[%d]=%.80q must be the start of an account ID: 1 to 64 characters of [A-Za-z0-9._:-], without a wildcard", field, index, prefix)
		}
	}
	return nil
}
