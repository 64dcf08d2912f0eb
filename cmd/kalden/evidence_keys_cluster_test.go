//go:build cluster

package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

func TestKeyOfAGatewayThatNeverStartedIsRevoked(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	selectCluster(t, cluster.GetClusterFile())
	rootKeyFlag := "--root-key=" + cluster.GetLayout().GetRootKeyFile()
	rootKey, err := evidence.ReadPrivateKey(cluster.GetLayout().GetRootKeyFile())
	require.NoError(t, err)
	for _, purpose := range []evidence.Purpose{evidence.PurposeRecords, evidence.PurposeCheckpoints} {
		signer := evidence.CertifyKey(rootKey, evidence.GenerateKey(), purpose, "unstarted")
		keyPath := writeTemporaryFile(t, string(evidence.EncodeSigner(signer)))
		requireKaldenFailure(t, "give its key file", "evidence", "revoke-key", signer.GetKeyID().String(), rootKeyFlag)
		rotated := runKaldenJSON(t, "evidence", "rotate-key", keyPath, rootKeyFlag)
		require.Equal(t, signer.GetKeyID().String(), runKaldenJSON(t, "evidence", "revoke-key", signer.GetKeyID().String(), rootKeyFlag)["key_id"])
		require.Equal(t, rotated["key_id"], runKaldenJSON(t, "evidence", "revoke-key", keyPath, rootKeyFlag)["key_id"])
	}
	exportPath := filepath.Join(t.TempDir(), "export")
	runKalden(t, "evidence", "export", "--output", exportPath)
	runKalden(t, "verify", exportPath, "--key", writeTemporaryFile(t, string(evidence.EncodePublicKey(evidence.GetPublicKey(rootKey)))))
}
