//go:build cluster

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

const foreignAccountID = "foreign-alice"

var (
	// accountFreeMethods concern no account, so a limited credential may call them.
	accountFreeMethods = []protoreflect.Name{
		"GetStatus", "GetCheckpoint", "GetConsistencyProof", "GetSigningKey", "GetCheckpointToCosign", "GetProofToCosign", "ReportCosigning",
	}
	// filteringMethods answer a limited credential, and omit the accounts outside its prefixes.
	filteringMethods = []protoreflect.Name{"GetRequest", "CancelRequest"}
)

// scopeFixture has a credential with every role and the identity of admin, which is limited to the accounts own-*.
type scopeFixture struct {
	*fixture
	options            client.Options
	limited, unlimited *client.Client
}

func (f *fixture) testAccountPrefixes(t *testing.T) {
	own := []string{"own-"}
	scope := config.Scope{DebitPrefixes: own, CreditPrefixes: []string{"own-", "fees-"}, ReadPrefixes: own}
	require.NoError(t, f.layout.Update(func(directory *provision.Directory) error {
		return directory.IssueCredential(config.Grant{Name: "limited", Identity: provision.AdminCredential, Roles: config.AllRoles, Scope: scope})
	}))
	options := loadOptions(t, f.layout.GetClusterFile("limited"))
	waitUntilAccepted(t, options)
	newHTTPClient(t, options).openAccounts("own")
	newHTTPClient(t, f.admin).openAccounts("foreign")
	newHTTPClient(t, f.admin).openAccounts("fees")
	s := &scopeFixture{f, options, openClient(t, options), openClient(t, f.admin)}
	t.Run("every method with foreign accounts", s.testForeignAccounts)
	t.Run("own accounts", s.testOwnAccounts)
	t.Run("partial reversal", s.testPartialReversal)
	t.Run("import without the role post", s.testImportNeedsRolePost)
	t.Run("import of another identity", s.testImportOfAnotherIdentity)
	t.Run("denied file", s.testDeniedFileWritesNothing)
	t.Run("long text", s.testLongTextIsRefusedEarly)
}

func commitOperation(t *testing.T, c *client.Client, operation kaldenv1.Operation) (transferID uint64) {
	t.Helper()
	result := c.PostOperation(t.Context(), operation)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome, "%v", result)
	return result.TransferId
}

func buildDepositHold(prefix, key string) *kaldenv1.CreateHoldRequest {
	return &kaldenv1.CreateHoldRequest{
		RequestKey: prefix + "-" + key, DebitAccountId: prefix + "-bank", CreditAccountId: prefix + "-alice", Amount: 5, Currency: "EUR", TimeoutSeconds: 3600,
	}
}

// fillFields sets each field of message that has an entry in valuesByName, and one element of each list of messages.
func fillFields(message protoreflect.Message, valuesByName map[protoreflect.Name]any) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		switch value, hasValue := valuesByName[field.Name()]; {
		case field.IsList() && field.Message() != nil:
			fillFields(message.Mutable(field).List().AppendMutable().Message(), valuesByName)
		case hasValue && field.IsList():
			message.Mutable(field).List().Append(protoreflect.ValueOf(value))
		case hasValue:
			message.Set(field, protoreflect.ValueOf(value))
		}
	}
}

func listAPIMethods() (methods []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("kalden.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			declared := file.Services().Get(serviceIndex).Methods()
			for index := range declared.Len() {
				methods = append(methods, declared.Get(index))
			}
		}
		return true
	})
	return methods
}

func newMessage(t *testing.T, descriptor protoreflect.MessageDescriptor) proto.Message {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	require.NoError(t, err)
	return messageType.New().Interface()
}

// testForeignAccounts calls every method of every service. The Go client sends those that it can as items of the two
// bidirectional streams.
func (s *scopeFixture) testForeignAccounts(t *testing.T) {
	transferID, holdID := commitOperation(t, s.unlimited, buildDeposit("foreign", "1", 10)), commitOperation(t, s.unlimited, buildDepositHold("foreign", "2"))
	refused := &kaldenv1.TransferRequest{RequestKey: "refused-for-funds", Postings: []*kaldenv1.Posting{
		{DebitAccountId: foreignAccountID, CreditAccountId: "foreign-bank", Amount: 11, Currency: "EUR"},
	}}
	require.Contains(t, s.unlimited.PostTransfer(t.Context(), refused).Message, foreignAccountID)
	valuesByName := map[protoreflect.Name]any{
		"id": foreignAccountID, "account_ids": foreignAccountID, "debit_account_id": "foreign-bank", "credit_account_id": foreignAccountID,
		"transfer_id": transferID, "hold_id": holdID, "request_key": refused.RequestKey, "amount": int64(1), "currency": "EUR",
	}
	connection, err := grpc.NewClient(s.grpcAddress, grpc.WithTransportCredentials(credentials.NewTLS(loadTLS(t, s.options))))
	require.NoError(t, err)
	defer connection.Close()
	ctx := attachToken(t.Context(), s.options)
	for _, method := range listAPIMethods() {
		if method.IsStreamingClient() || slices.Contains(accountFreeMethods, method.Name()) {
			continue
		}
		fullName, request := fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()), newMessage(t, method.Input())
		fillFields(request.ProtoReflect(), valuesByName)
		if method.IsStreamingServer() {
			stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, fullName)
			require.NoError(t, err)
			require.NoError(t, stream.SendMsg(request))
			requireCode(t, codes.PermissionDenied, stream.RecvMsg(newMessage(t, method.Output())))
			continue
		}
		for invoker, ctx := range map[grpc.ClientConnInterface]context.Context{connection: ctx, s.limited: t.Context()} {
			response := newMessage(t, method.Output())
			err := invoker.Invoke(ctx, fullName, request, response)
			result, _ := response.(*kaldenv1.TransferResult)
			if batch, isBatch := response.(*kaldenv1.BatchPostTransfersResponse); isBatch && err == nil {
				result = batch.Results[0]
			}
			if invoker == s.limited && result.GetReason() == kaldenv1.Reason_PERMISSION_DENIED {
				err = status.Error(codes.PermissionDenied, result.Message)
			}
			if slices.Contains(filteringMethods, method.Name()) {
				require.NoError(t, err, fullName)
				require.NotContains(t, fmt.Sprint(response), foreignAccountID, fullName)
			} else {
				require.Equal(t, codes.PermissionDenied, status.Code(err), "%s through %T: %v %v", fullName, invoker, err, response)
				require.ErrorContains(t, err, `credential "limited" is limited`, fullName)
			}
		}
	}

	h := newHTTPClient(t, s.options)
	h.requireResponse("/v1/transfers", formatDeposit("foreign", "1", 10), http.StatusForbidden, nil) // A retry of the identity's committed transfer.
	h.requireResponse("/v1/transfers:batch", `{"transfers": [`+formatDeposit("own", "batch", 1)+`,`+formatDeposit("foreign", "3", 1)+`]}`, http.StatusForbidden, nil)
	for _, recordID := range []uint64{holdID, transferID, holdID + 1} {
		h.requireResponse(fmt.Sprintf("/v1/holds/%d:void", recordID), `{"request_key": "foreign-4"}`, http.StatusForbidden, nil)
		h.requireResponse(fmt.Sprintf("/v1/transfers/%d:reverse", recordID), `{"request_key": "foreign-4"}`, http.StatusForbidden, nil)
		h.requireResponse(fmt.Sprintf("/v1/transfers/%d/receipt", recordID), "", http.StatusForbidden, nil)
	}
	h.requireResponse("/debug/pprof/", "", http.StatusForbidden, nil)
	h.requireResponse("/v1/requests/"+refused.RequestKey, "", http.StatusOK, object{"outcome": "REFUSED", "reason": "INSUFFICIENT_FUNDS"})
	for _, requestKey := range []string{"own-batch", "foreign-4"} {
		h.requireResponse("/v1/requests/"+requestKey, "", http.StatusOK, object{"outcome": "NOT_FOUND"})
	}
	newHTTPClient(t, s.admin).requireResponse("/v1/accounts/foreign-bank", "", http.StatusOK, object{"balance": "-10", "held": "5"})
	waitUntil(t, func() bool {
		content, err := os.ReadFile(s.cluster.Gateways[0].LogFile)
		require.NoError(t, err)
		require.NotContains(t, string(content), s.options.Token)
		return slices.ContainsFunc(strings.Split(string(content), "\n"), func(line string) bool {
			return strings.Contains(line, "denied a call") && strings.Contains(line, "is limited to some accounts")
		})
	})
}

func (s *scopeFixture) testOwnAccounts(t *testing.T) {
	depositID := commitOperation(t, s.limited, buildDeposit("own", "1", 10))
	capturedID, voidedID := commitOperation(t, s.limited, buildDepositHold("own", "2")), commitOperation(t, s.unlimited, buildDepositHold("own", "3"))
	h := newHTTPClient(t, s.options)
	h.requireCommit(fmt.Sprintf("/v1/holds/%d:capture", capturedID), `{"request_key": "own-4"}`)
	voidID := commitOperation(t, s.limited, &kaldenv1.VoidHoldRequest{RequestKey: "own-5", HoldId: voidedID})
	commitOperation(t, s.limited, &kaldenv1.ReverseTransferRequest{RequestKey: "own-6", TransferId: depositID, AllRemaining: true})
	updateID := commitOperation(t, s.limited, &kaldenv1.UpdateAccountRequest{RequestKey: "own-7", Id: "own-alice", OverdraftLimit: new(int64(1))})
	feeID := commitOperation(t, s.limited, &kaldenv1.TransferRequest{RequestKey: "own-8", Postings: []*kaldenv1.Posting{
		{DebitAccountId: "own-alice", CreditAccountId: "fees-alice", Amount: 2, Currency: "EUR"},
	}})
	h.requireResponse(fmt.Sprintf("/v1/transfers/%d:reverse", feeID), `{"request_key": "own-9"}`, http.StatusForbidden, nil)
	h.requireResponse("/v1/accounts/fees-alice", "", http.StatusForbidden, nil)
	h.requireBalance("own-alice", 3)
	for _, path := range []string{
		"/v1/accounts/own-alice/entries", "/v1/status", "/v1/checkpoint", fmt.Sprintf("/v1/holds/%d", capturedID), fmt.Sprintf("/v1/transfers/%d", feeID),
		fmt.Sprintf("/v1/transfers/%d/evidence", voidID), fmt.Sprintf("/v1/transfers/%d/evidence", updateID), fmt.Sprintf("/v1/transfers/%d/receipt", feeID),
	} {
		h.requireResponse(path, "", http.StatusOK, nil)
	}
	transfer, err := s.limited.Ledger.GetTransfer(t.Context(), &kaldenv1.GetTransferRequest{TransferId: depositID})
	require.NoError(t, err)
	require.NotZero(t, transfer.ReversedBy)
}
