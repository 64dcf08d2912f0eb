//go:build cluster

package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

func (s *scopeFixture) testPartialReversal(t *testing.T) {
	for otherID, expectedCode := range map[string]codes.Code{foreignAccountID: codes.PermissionDenied, "own-alice": codes.OK} {
		transferID := commitOperation(t, s.unlimited, &kaldenv1.TransferRequest{RequestKey: "payroll-" + otherID, Postings: []*kaldenv1.Posting{
			{DebitAccountId: "foreign-bank", CreditAccountId: "own-alice", Amount: 30, Currency: "EUR"},
			{DebitAccountId: "foreign-bank", CreditAccountId: otherID, Amount: 40, Currency: "EUR"},
		}})
		reversalID := commitOperation(t, s.unlimited, &kaldenv1.ReverseTransferRequest{RequestKey: "correction-" + otherID, TransferId: transferID, Amounts: []int64{1, 0}})
		_, err := s.limited.Ledger.GetTransfer(t.Context(), &kaldenv1.GetTransferRequest{TransferId: reversalID})
		require.NoError(t, err)
		_, err = s.limited.Ledger.GetEvidence(t.Context(), &kaldenv1.GetEvidenceRequest{TransferId: reversalID})
		requireCode(t, expectedCode, err)
		_, err = s.limited.Evidence.GetReceipt(t.Context(), &kaldenv1.GetReceiptRequest{TransferId: reversalID})
		requireCode(t, expectedCode, err)
	}
}

func (s *scopeFixture) testImportNeedsRolePost(t *testing.T) {
	require.NoError(t, s.layout.Update(func(directory *provision.Directory) error {
		return directory.IssueCredential(config.Grant{Name: "migration", Identity: "migration", Roles: []config.Role{config.RoleImport, config.RoleForce}})
	}))
	options := loadOptions(t, s.layout.GetClusterFile("migration"))
	waitUntilAccepted(t, options)
	_, err := openClient(t, options).Import.ImportTransfers(t.Context(), &kaldenv1.ImportTransfersRequest{ImportId: "without-post"})
	requireCode(t, codes.PermissionDenied, err)
	require.ErrorContains(t, err, "post")
}

func (s *scopeFixture) testLongTextIsRefusedEarly(t *testing.T) {
	text := strings.Repeat("<", 3<<20)
	_, err := s.unlimited.Admin.SplitRange(t.Context(), &kaldenv1.SplitRangeRequest{SplitKey: text})
	require.ErrorContains(t, err, "bytes of text, the most in split_key")
	_, err = s.unlimited.Evidence.GetSigningKey(t.Context(), &kaldenv1.GetSigningKeyRequest{KeyId: text})
	require.ErrorContains(t, err, "bytes of text, the most in key_id")
}
