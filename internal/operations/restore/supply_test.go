package restore_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/restore"
)

func TestSupplyTakesItsStartBoundFromTheAttestation(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	c.Service, c.LacksManifestAttestation = &backuptest.StalledCluster{Cluster: c.Cluster, SignedCheckpoint: c.SignCheckpoint()}, true
	writer := c.NewWriter(c.Store)
	writer.Service = c
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	forged := backuptest.ForgeManifest(t, c.Store, func(_ objectstore.Store, fields backuptest.JSONObject) {
		fields["min_unsealed"] = fmt.Sprint(c.Timestamp)
	})
	supply, err := restore.OpenSupply(t.Context(), forged, writer.RootKey, false)
	require.NoError(t, err)
	require.EqualValues(t, 1, supply.GetState().MinUncoveredTimestamp)

	c.Service = c.Cluster
	c.AddTransfers(1)
	status, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	supply, err = restore.OpenSupply(t.Context(), c.Store, writer.RootKey, false)
	require.NoError(t, err)
	require.Greater(t, supply.GetState().MinUncoveredTimestamp, status.SealedTimestamp)
}

func TestSupplyNamesItsSignersUnlessUnattestedIsAllowed(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	c.Attester.Signer = evidence.CertifyKey(c.RootKey, evidence.DeriveKey("other"), evidence.PurposeCheckpoints, evidence.AttestingKeyName)
	writer := c.StartWriter(t)
	for allowsUnattested, expected := range map[bool][]evidence.KeyID{false: {c.CheckpointSigner.GetKeyID(), c.Attester.Signer.GetKeyID()}, true: nil} {
		supply, err := restore.OpenSupply(t.Context(), c.Store, writer.RootKey, allowsUnattested)
		require.NoError(t, err)
		require.Equal(t, expected, supply.GetState().SignerKeyIDs)
	}
}
