//go:build cluster

package e2e

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

// testSharedConnection alternates between the protocols as a proxy does, starting with either.
func (f *fixture) testSharedConnection(t *testing.T) {
	h := newHTTPClient(t, f.admin)
	h.openAccounts("shared")
	message, err := buildDeposit("shared", "grpc", 1).MarshalVT()
	require.NoError(t, err)
	for _, order := range [][]bool{{true, false, true}, {false, true, false}} {
		connection, err := h.transport.NewClientConn(t.Context(), "https", f.cluster.Gateways[0].Address)
		require.NoError(t, err)
		for _, isGRPC := range order {
			path, contentType, body := "/v1/transfers", "application/json", []byte(formatDeposit("shared", "json", 1))
			if isGRPC {
				path, contentType = kaldenv1.Ledger_PostTransfer_FullMethodName, "application/grpc"
				body = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
			}
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, h.url+path, bytes.NewReader(body))
			require.NoError(t, err)
			request.Header = h.header.Clone()
			request.Header.Set("Content-Type", contentType)
			response, err := connection.RoundTrip(request)
			require.NoError(t, err)
			received, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, contentType, response.Header.Get("Content-Type"))
			if !isGRPC {
				require.Contains(t, string(received), `"COMMITTED"`)
				continue
			}
			var result kaldenv1.TransferResult
			require.Equal(t, "0", response.Trailer.Get("Grpc-Status"))
			require.NoError(t, result.UnmarshalVT(received[5:]))
			require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome)
		}
		require.NoError(t, connection.Close())
	}
	h.requireBalance("shared-alice", 2)
}

func (f *fixture) testGRPCRefusals(t *testing.T) {
	reader := f.createCredential(t, f.prefix+"grpc-reader", "grpc-reader", config.RoleRead, false)
	waitUntilAccepted(t, reader)
	connection, err := grpc.NewClient(f.grpcAddress, grpc.WithTransportCredentials(credentials.NewTLS(loadTLS(t, f.admin))))
	require.NoError(t, err)
	defer connection.Close()
	ctx, transfer, result := attachToken(t.Context(), reader), buildDeposit("refused", "1", 1), &kaldenv1.TransferResult{}
	requireCode(t, codes.Unauthenticated, connection.Invoke(t.Context(), kaldenv1.Ledger_PostTransfer_FullMethodName, transfer, result))
	requireCode(t, codes.PermissionDenied, connection.Invoke(ctx, kaldenv1.Ledger_PostTransfer_FullMethodName, transfer, result))
	requireCode(t, codes.Unimplemented, connection.Invoke(ctx, "/kalden.v1.Ledger/Unknown", transfer, result))
	_, err = kaldenv1.NewLedgerClient(connection).GetAccount(ctx, &kaldenv1.GetAccountRequest{Id: "100%25 é"})
	require.ErrorContains(t, err, "100%25 ")

	call, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, kaldenv1.Ledger_GetAccount_FullMethodName)
	require.NoError(t, err)
	require.NoError(t, call.SendMsg(&kaldenv1.GetAccountRequest{Id: "first"}))
	require.NoError(t, call.SendMsg(&kaldenv1.GetAccountRequest{Id: "second"}))
	require.ErrorContains(t, call.RecvMsg(&kaldenv1.Account{}), "exactly one request message")
}
