package restore

import (
	"fmt"
	"math"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// BrokenTermsFlag names the flag that sets VerifyOptions.AcceptsBrokenTerms.
const BrokenTermsFlag = "accept-broken-terms"

// A valid log need not obey the rules that only a coordinator enforces, because earlier releases have signed records that break them.
// An unsealed record that breaks one can instead depend on a record that the restore omits.

// checksTerms reports whether a restore of manifest omits an attempt, and must check its unsealed records for that dependency.
func (o *VerifyOptions) checksTerms(manifest *backupformat.Manifest) bool {
	return !o.AcceptsBrokenTerms && len(manifest.Unsealed.UndecidedTimestamps)+len(o.OmittedTransferIDs) > 0
}

// newTermsCheck applies those rules from the record with minIndex on.
func newTermsCheck(minIndex uint64) verifier.EffectCheck {
	return func(index uint64, account *evidence.AccountState, effect *evidence.Effect) error {
		isUnchangedHold := effect.Type == evidence.TypeHoldUpdate && effect.HeldChange == 0
		if index < minIndex || account.Status == evidence.StatusUnchanged || effect.Type == evidence.TypeOpening || isUnchangedHold {
			return nil
		}
		before := txn.Account{
			Exists: true, Balance: account.Balance, Held: account.Held, Blocked: account.Blocked, Minimum: -account.OverdraftLimit, Status: convertStatus(account.Status),
		}
		if account.AllowNegative {
			before.Minimum = math.MinInt64
		}
		modifiers := &txn.Modifiers{
			HeldChange: effect.HeldChange, IsForced: effect.Force, SetsMinimum: effect.SetsLimit, Minimum: -effect.OverdraftLimit, SetsBlocked: effect.SetsBlocked, Blocked: effect.Blocked,
		}
		if modifiers.SetsStatus = effect.Status != evidence.StatusUnchanged; modifiers.SetsStatus {
			modifiers.Status = convertStatus(effect.Status)
		}
		if !(&txn.Add{Amount: effect.Amount, Modifiers: modifiers}).BreaksTerms(&before) {
			return nil
		}
		return fmt.Errorf("has status %s, blocked_amount=%d and overdraft_limit=%d, which do not admit this %s; it needs an omitted record, unless an earlier release has signed it, as --%s states",
			account.Status, account.Blocked, account.OverdraftLimit, effect.Type, BrokenTermsFlag)
	}
}

func convertStatus(status evidence.AccountStatus) mvcc.AccountStatus {
	return mvcc.AccountStatus(status - evidence.StatusOpen)
}
