package apiserver

import (
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

// The prefixes of a credential are enforced in two steps. authorizeScope checks the accounts that a request names, without
// a read, and denies every request type that has no rule. If the request names a record by its ID instead, the guard of
// findRecordGuard (scope_guards.go) reads that record before the call starts.

var (
	errWholeLedgerRead = errors.New("the call can show any account, so it needs a credential without read_prefixes")
	errNoScopeRule     = errors.New("the call needs a credential without prefixes")
)

// authorizeScope returns a PermissionDenied error unless the prefixes of credential permit request, whose method
// needs role. A batch fails as a whole.
func authorizeScope(credential *config.Credential, role config.Role, request any) error {
	if !credential.IsLimited() {
		return nil
	}
	if err := checkScope(credential, role, request); err != nil {
		return newScopeDenial(credential, err)
	}
	return nil
}

func newScopeDenial(credential *config.Credential, cause error) error {
	return status.Errorf(codes.PermissionDenied, "credential %q is limited to some accounts: %v", credential.Name, cause)
}

// checkScope holds the rule of each request type.
func checkScope(credential *config.Credential, role config.Role, request any) error {
	switch request := request.(type) {
	case *kaldenv1.TransferRequest:
		return checkPostings(credential, request)
	case *kaldenv1.BatchPostTransfersRequest:
		return checkElements(credential, "transfers", request.Transfers, checkPostings)
	case *kaldenv1.ImportTransfersRequest:
		return checkElements(credential, "transfers", request.Transfers, checkPostings)
	case *kaldenv1.CreateHoldRequest:
		return checkPosting(credential, request)
	case *kaldenv1.OpenAccountRequest:
		return checkOpening(credential, request)
	case *kaldenv1.BatchOpenAccountsRequest:
		return checkElements(credential, "accounts", request.Accounts, checkOpening)
	case *kaldenv1.UpdateAccountRequest:
		return checkAccount(credential.CanDebit, "id", request.GetId(), "debit_prefixes")
	case *kaldenv1.GetAccountRequest, *kaldenv1.ListEntriesRequest, *kaldenv1.ListHoldsRequest, *kaldenv1.ProveStatementRequest:
		return checkAccount(credential.CanRead, "id", request.(interface{ GetId() string }).GetId(), "read_prefixes")
	case *kaldenv1.ListAccountsRequest, *kaldenv1.ListTransfersRequest, *kaldenv1.GetTrialBalanceRequest:
		return checkWholeLedgerRead(credential)
	case *kaldenv1.ReadBalancesRequest:
		for index, accountID := range request.GetAccountIds() {
			if !credential.CanRead(accountID) {
				return newPrefixError(fmt.Sprintf("account_ids[%d]", index), accountID, "read_prefixes")
			}
		}
		return nil
	case *kaldenv1.ListAdminActionsRequest:
		return checkWholeLedgerRead(credential)
	case holdOperation, *kaldenv1.ReverseTransferRequest, *kaldenv1.GetHoldRequest, *kaldenv1.GetTransferRequest, *kaldenv1.GetEvidenceRequest,
		*kaldenv1.GetReceiptRequest, *kaldenv1.GetRequestRequest, *kaldenv1.CancelRequestRequest:
		return nil // scope_guards.go checks what these read.
	case *kaldenv1.GetStatusRequest, *kaldenv1.GetCheckpointRequest, *kaldenv1.GetConsistencyProofRequest, *kaldenv1.GetSigningKeyRequest,
		*kaldenv1.GetCheckpointToCosignRequest, *kaldenv1.ReportCosigningRequest:
		return nil // These concern no account.
	}
	// The methods of these roles change no account.
	if role == config.RoleAudit || role == config.RoleMonitor {
		return checkWholeLedgerRead(credential)
	}
	return errNoScopeRule
}

func checkWholeLedgerRead(credential *config.Credential) error {
	if credential.LimitsReads() {
		return errWholeLedgerRead
	}
	return nil
}

// checkElements returns the first error of check, with the path of its element.
func checkElements[Element any](credential *config.Credential, field string, elements []Element, check func(*config.Credential, Element) error) error {
	for index, element := range elements {
		if err := check(credential, element); err != nil {
			return fmt.Errorf("%s[%d].%w", field, index, err)
		}
	}
	return nil
}

func checkPostings[Transfer interface{ GetPostings() []*kaldenv1.Posting }](credential *config.Credential, transfer Transfer) error {
	return checkElements(credential, "postings", transfer.GetPostings(), checkPosting)
}

// accountPair is a posting or a new hold.
type accountPair interface {
	GetDebitAccountId() string
	GetCreditAccountId() string
}

func checkPosting[Posting accountPair](credential *config.Credential, posting Posting) error {
	if err := checkAccount(credential.CanDebit, "debit_account_id", posting.GetDebitAccountId(), "debit_prefixes"); err != nil {
		return err
	}
	return checkAccount(credential.CanCredit, "credit_account_id", posting.GetCreditAccountId(), "credit_prefixes")
}

// checkOpening permits an account that the credential may debit, or one with a listed credit prefix that cannot become negative.
func checkOpening(credential *config.Credential, opening *kaldenv1.OpenAccountRequest) error {
	if credential.CreditPrefixes == nil || opening.GetAllowNegative() || opening.GetOverdraftLimit() != 0 {
		return checkAccount(credential.CanDebit, "id", opening.GetId(), "debit_prefixes")
	}
	canPost := func(accountID string) bool { return credential.CanDebit(accountID) || credential.CanCredit(accountID) }
	return checkAccount(canPost, "id", opening.GetId(), "debit_prefixes and credit_prefixes")
}

func checkAccount(isPermitted func(string) bool, field, accountID, listName string) error {
	if isPermitted(accountID) {
		return nil
	}
	return newPrefixError(field, accountID, listName)
}

func newPrefixError(field, accountID, listName string) error {
	return fmt.Errorf("%s=%.80q starts with none of its %s", field, accountID, listName)
}
