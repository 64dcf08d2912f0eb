package apiserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

// visitMethods yields each method of each service that has single requests, with its role and an empty request.
// The items of the other methods have the request types of these.
func visitMethods(t *testing.T, visit func(method protoreflect.MethodDescriptor, role config.Role, request proto.Message)) {
	for _, registered := range (&Server{}).listServices() {
		descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(registered.descriptor.ServiceName))
		require.NoError(t, err)
		methods := descriptor.(protoreflect.ServiceDescriptor).Methods()
		for index := range methods.Len() {
			if method := methods.Get(index); !method.IsStreamingClient() {
				requestType, err := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
				require.NoError(t, err)
				visit(method, registered.roles["/"+registered.descriptor.ServiceName+"/"+string(method.Name())], requestType.New().Interface())
			}
		}
	}
}

func TestEveryMethodHasAScopeRule(t *testing.T) {
	prefixes := []string{"cards:"}
	for _, scope := range []config.Scope{{DebitPrefixes: prefixes}, {CreditPrefixes: prefixes}, {ReadPrefixes: prefixes}} {
		visitMethods(t, func(method protoreflect.MethodDescriptor, role config.Role, request proto.Message) {
			err := checkScope(&config.Credential{Scope: scope}, role, request)
			if scope.CanUseRole(role) {
				require.NotErrorIs(t, err, errNoScopeRule, "%s needs a case in checkScope", method.FullName())
			} else {
				require.Error(t, err, "%s with scope=%v", method.FullName(), scope)
			}
		})
	}
}

func TestRequestWithoutScopeRuleIsDenied(t *testing.T) {
	limited := &config.Credential{Scope: config.Scope{CreditPrefixes: []string{"cards:"}}}
	require.ErrorContains(t, authorizeScope(limited, config.RolePost, &kaldenv1.Posting{}), errNoScopeRule.Error())
	require.NoError(t, authorizeScope(&config.Credential{}, config.RolePost, &kaldenv1.Posting{}))
}

func TestEachListLimitsOnlyItsAccess(t *testing.T) {
	const own, other = "cards:1", "loans:1"
	newTransfer := func(debitAccountID, creditAccountID string) *kaldenv1.TransferRequest {
		return &kaldenv1.TransferRequest{Postings: []*kaldenv1.Posting{
			{DebitAccountId: own, CreditAccountId: own}, {DebitAccountId: debitAccountID, CreditAccountId: creditAccountID},
		}}
	}
	prefixes := []string{"fees:", "cards:"}
	debit, credit, read := config.Scope{DebitPrefixes: prefixes}, config.Scope{CreditPrefixes: prefixes}, config.Scope{ReadPrefixes: prefixes}
	oneWay := config.Scope{DebitPrefixes: prefixes, CreditPrefixes: []string{"loans:"}}
	for _, test := range []struct {
		scope         config.Scope
		request       proto.Message
		expectedError string
	}{
		{debit, newTransfer(own, other), ""},
		{debit, newTransfer(other, own), `postings[1].debit_account_id="loans:1" starts with none of its debit_prefixes`},
		{debit, newTransfer("Cards:1", own), "debit_prefixes"},
		{debit, newTransfer("cards", own), "debit_prefixes"},
		{credit, newTransfer(other, own), ""},
		{credit, &kaldenv1.BatchPostTransfersRequest{Transfers: []*kaldenv1.TransferRequest{nil, newTransfer(own, other)}}, "transfers[1].postings[1].credit_account_id"},
		{read, newTransfer(other, other), ""},
		{debit, &kaldenv1.GetAccountRequest{Id: other}, ""},
		{read, &kaldenv1.ReadBalancesRequest{AccountIds: []string{own, other}}, `account_ids[1]="loans:1"`},
		{debit, &kaldenv1.OpenAccountRequest{Id: other}, "debit_prefixes"},
		{oneWay, &kaldenv1.OpenAccountRequest{Id: other}, ""},
		{oneWay, &kaldenv1.OpenAccountRequest{Id: own, AllowNegative: true}, ""},
		{oneWay, &kaldenv1.OpenAccountRequest{Id: other, AllowNegative: true}, "debit_prefixes"},
		{oneWay, &kaldenv1.OpenAccountRequest{Id: other, OverdraftLimit: 1}, "debit_prefixes"},
		{oneWay, &kaldenv1.UpdateAccountRequest{Id: other}, "debit_prefixes"},
	} {
		if err := authorizeScope(&config.Credential{Scope: test.scope}, config.RolePost, test.request); test.expectedError == "" {
			require.NoError(t, err, "%v", test)
		} else {
			require.ErrorContains(t, err, test.expectedError, "%v", test)
		}
	}
}

func BenchmarkScopeOfTransfer(b *testing.B) {
	transfer := &kaldenv1.TransferRequest{RequestKey: "1", Postings: []*kaldenv1.Posting{{DebitAccountId: "deposit:1", CreditAccountId: "merchant:1", Amount: 1, Currency: "EUR"}}}
	for name, scope := range map[string]config.Scope{"unlimited": {}, "limited": {DebitPrefixes: []string{"deposit:"}, CreditPrefixes: []string{"fees:", "merchant:"}}} {
		b.Run(name, func(b *testing.B) {
			credential, prepared := &config.Credential{Scope: scope}, &item{}
			prepared.setTransfer("cards", transfer)
			b.ReportAllocs()
			for b.Loop() {
				prepared.err = authorizeScope(credential, config.RolePost, transfer)
				prepared.applyScope(credential, transfer)
			}
			require.NoError(b, prepared.err)
		})
	}
}
