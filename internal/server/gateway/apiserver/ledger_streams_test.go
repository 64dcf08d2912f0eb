package apiserver

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
)

func TestStreamItemsGetTheChecksOfUnaryCalls(t *testing.T) {
	server, ctx := newTestServer(t, config.RolePost, config.RoleRead)
	credential, unknown := authentication.GetCaller(ctx).Credential, append(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	transfer := &kaldenv1.TransferItem{Transfer: &kaldenv1.TransferRequest{}}
	read := &kaldenv1.ReadItem{Request: &kaldenv1.ReadItem_GetAccount{GetAccount: &kaldenv1.GetAccountRequest{}}}
	transfer.ProtoReflect().SetUnknown(unknown)
	read.ProtoReflect().SetUnknown(unknown)

	var prepared item
	prepared.setStreamFields(1, math.MaxUint32, 0)
	require.LessOrEqual(t, prepared.deadline, maxTimeout)
	prepared.setStreamOperation(credential, transfer, nil)
	require.ErrorContains(t, prepared.err, "unknown field number 999")
	_, err := server.checkReadItem(credential, read)
	require.ErrorContains(t, err, "unknown field number 999")
}
