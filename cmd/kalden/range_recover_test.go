package main

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
)

func TestRepeatedAcceptanceKeepsStoppedGateways(t *testing.T) {
	lostNames, err := selectLostNames([]*kaldenv1.WaitingRanges{{Node: "node-3", Cause: "incomplete"}}, []string{"node-2", "gateway-2"})
	require.NoError(t, err)
	require.Equal(t, []string{"gateway-2"}, lostNames)
}

func TestAcceptanceTakesTheAddressOfAnAwaitedNode(t *testing.T) {
	waits := []*kaldenv1.WaitingRanges{{AwaitedNode: "node-2"}, {AwaitedNode: "host-3:7400"}}
	names, err := replaceAddresses(waits, []string{"host-2:7400", "host-3:7400", "https://gateway-2"}, func() (*kaldenv1.RecoverRangesResponse, error) {
		return &kaldenv1.RecoverRangesResponse{NodeNames: map[string]string{"host-2:7400": "node-2", "host-3:7400": "node-3"}}, nil
	})
	require.NoError(t, err)
	require.Equal(t, []string{"node-2", "host-3:7400", "https://gateway-2"}, names)
}

// rememberingGateway has the record of transfer 7, which the survivor of a tail lacks. It has evicted older ones.
type rememberingGateway struct {
	kaldenv1.UnimplementedAdminServer
}

func (rememberingGateway) GetStatus(context.Context, *kaldenv1.GetStatusRequest) (*kaldenv1.ClusterStatus, error) {
	return &kaldenv1.ClusterStatus{}, nil
}

func (rememberingGateway) RecoverRanges(_ context.Context, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
	var sources struct{ SoughtTransferIDs []uint64 }
	if len(request.Sources) > 0 {
		if err := json.Unmarshal(request.Sources, &sources); err != nil {
			return nil, err
		}
	}
	state, err := json.Marshal(map[string]any{"Name": "mock", "Journal": sealer.JournalState{Head: &sealer.Head{}}, "EvictedTimestamps": []uint64{1}, "FoundTransferIDs": sources.SoughtTransferIDs})
	return &kaldenv1.RecoverRangesResponse{
		Ranges:       []*kaldenv1.RecoveredRange{{RangeId: 1, Table: "evidence", Survivor: "node-1", StartKey: keyspace.TableEvidence.GetStartKey()}},
		GatewayState: state, MissingRecords: []*kaldenv1.UnestablishedTransfer{{TransferId: 7}}, MissingRecordCount: 1,
	}, err
}

func TestRecoveryAsksTheGatewaysForMissingRecords(t *testing.T) {
	selectMockGateway(t, rememberingGateway{}, &kaldenv1.Admin_ServiceDesc)
	plan, messages, err := captureKalden(t, "range", "recover", "node-2", "node-3", "--dry-run")
	require.NoError(t, err, messages)
	require.Contains(t, plan, "evidence")
	require.NotContains(t, messages, "lack their signed record")
}
