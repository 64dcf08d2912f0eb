//go:build cluster

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/operations/importer"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

func (s *scopeFixture) testImportOfAnotherIdentity(t *testing.T) {
	prefixes := []string{"tenant-"}
	require.NoError(t, s.layout.Update(func(directory *provision.Directory) error {
		return directory.IssueCredential(config.Grant{
			Name: "tenant", Identity: "tenant", Roles: []config.Role{config.RoleImport, config.RoleForce, config.RolePost},
			Scope: config.Scope{DebitPrefixes: prefixes, CreditPrefixes: prefixes, ReadPrefixes: prefixes},
		})
	}))
	options := loadOptions(t, s.layout.GetClusterFile("tenant"))
	waitUntilAccepted(t, options)
	newHTTPClient(t, s.admin).openAccounts("tenant")
	tenant := openClient(t, options)
	importTransfer := func(caller *client.Client, importID string, index uint64, isComparison bool) (*kaldenv1.ImportTransfersResponse, error) {
		return caller.Import.ImportTransfers(t.Context(), &kaldenv1.ImportTransfersRequest{ImportId: importID, StartIndex: index, CompareOnly: isComparison, Transfers: []*kaldenv1.ImportedTransfer{{
			Postings: []*kaldenv1.Posting{{DebitAccountId: "tenant-bank", CreditAccountId: "tenant-alice", Amount: 1, Currency: "EUR"}}, OriginalTime: "2020-01-01T00:00:00Z",
		}}})
	}
	requireCount := func(expected uint32, caller *client.Client, importID string, index uint64) {
		response, err := importTransfer(caller, importID, index, false)
		require.NoError(t, err)
		require.Equal(t, expected, response.CommittedCount, "%v", response)
	}
	requireCount(0, tenant, "of-operator", 1)
	requireCount(1, s.unlimited, "of-operator", 0)
	for _, isComparison := range []bool{true, false} {
		for index := range uint64(2) {
			_, err := importTransfer(tenant, "of-operator", index, isComparison)
			requireCode(t, codes.PermissionDenied, err)
		}
	}
	requireCount(1, s.unlimited, "of-operator", 1)
	requireCount(1, tenant, "of-tenant", 0)
	requireCount(1, tenant, "of-tenant", 1)
}

func (s *scopeFixture) testDeniedFileWritesNothing(t *testing.T) {
	const header = "id,currency,allow_negative,debit_account_id,credit_account_id,amount,original_time\nown-source,EUR,true,,,,\nown-target,EUR,,,,,\n"
	permittedRows := strings.Repeat(",EUR,,own-source,own-target,1,2020-01-01T00:00:00Z\n", ledger.MaxImportPostingCount)
	// The credential reads these accounts, but may not debit them.
	require.NoError(t, s.layout.Update(func(directory *provision.Directory) error {
		return directory.IssueCredential(config.Grant{Name: "partial", Identity: "partial", Roles: config.AllRoles, Scope: config.Scope{
			DebitPrefixes: []string{"own-"}, CreditPrefixes: []string{"own-", "other-"}, ReadPrefixes: []string{"own-", "other-"},
		}})
	}))
	options := loadOptions(t, s.layout.GetClusterFile("partial"))
	waitUntilAccepted(t, options)
	api := openClient(t, options)
	for _, deniedRows := range []string{"other-a,EUR,,,,,\n,EUR,,other-a,own-target,1,2020-01-01T00:00:00Z\n", "other-b,EUR,true,,,,\n"} {
		for _, isDryRun := range []bool{true, false} {
			path := filepath.Join(t.TempDir(), "history.csv")
			require.NoError(t, os.WriteFile(path, []byte(header+permittedRows+deniedRows), 0o600))
			_, err := importer.Run(t.Context(), path, importer.Options{
				Ledger: api.Ledger, Import: api.Import, IsDryRun: isDryRun, AllowOverdrawn: true, RetryTimeout: time.Minute, OnProgress: func(string, int64, int64) {},
			})
			require.ErrorContains(t, err, "starts with none of its debit_prefixes")
			_, err = api.Ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: "own-target"})
			requireCode(t, codes.NotFound, err)
		}
	}
}
