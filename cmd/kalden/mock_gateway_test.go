package main

import (
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

// heartbeatLedger keeps the read stream open, without which a client sends no unary call.
type heartbeatLedger struct {
	kaldenv1.UnimplementedLedgerServer
}

func (heartbeatLedger) StreamReads(rpc grpc.BidiStreamingServer[kaldenv1.StreamReadsRequest, kaldenv1.StreamReadsResponse]) error {
	for {
		if err := rpc.Send(&kaldenv1.StreamReadsResponse{}); err != nil {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// selectMockGateway gives the commands of t one gateway on which implementation serves services.
func selectMockGateway(t *testing.T, implementation any, services ...*grpc.ServiceDesc) {
	handler := grpc.NewServer(grpc.ForceServerCodecV2(kaldenv1.Codec{}))
	kaldenv1.RegisterLedgerServer(handler, heartbeatLedger{})
	for _, service := range services {
		handler.RegisterService(service, implementation)
	}
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)

	directory := t.TempDir()
	caFile, clusterFile := filepath.Join(directory, "ca.pem"), filepath.Join(directory, "cluster.json")
	require.NoError(t, os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	cluster := &config.Cluster{Version: 1, CAFile: caFile, Token: "token", Gateways: []config.ClusterGateway{{Name: "mock", URL: server.URL}}}
	require.NoError(t, config.WriteJSON(clusterFile, cluster, config.SecretMode))
	selectCluster(t, clusterFile)
}
