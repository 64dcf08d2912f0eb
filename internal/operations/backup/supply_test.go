package backup_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

func TestSupplyTakesItsStartBoundFromTheAttestation(t *testing.T) {
	c := newAttestingCluster(t)
	c.service = &stalledCluster{mockCluster: c.mockCluster, signedCheckpoint: c.signCheckpoint()}
	writer := c.newWriter(c.store)
	writer.Service = c
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	forged := forgeManifest(t, c.store, func(_ objectstore.Store, fields jsonObject) { fields["min_unsealed"] = fmt.Sprint(c.timestamp) })
	supply, err := backup.OpenSupply(t.Context(), forged, writer.RootKey, false)
	require.NoError(t, err)
	require.EqualValues(t, 1, supply.GetState().MinUncoveredTimestamp)

	c.service = c.mockCluster
	c.addTransfers(1)
	status, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	supply, err = backup.OpenSupply(t.Context(), c.store, writer.RootKey, false)
	require.NoError(t, err)
	require.Greater(t, supply.GetState().MinUncoveredTimestamp, status.SealedTimestamp)
}

func TestSupplyNamesItsSignersUnlessUnattestedIsAllowed(t *testing.T) {
	c := newAttestingCluster(t)
	c.attester.Signer = evidence.CertifyKey(c.rootKey, evidence.DeriveKey("other"), evidence.PurposeCheckpoints, evidence.AttestingKeyName)
	writer := c.startWriter(t)
	for allowsUnattested, expected := range map[bool][]evidence.KeyID{false: {c.checkpointSigner.GetKeyID(), c.attester.Signer.GetKeyID()}, true: nil} {
		supply, err := backup.OpenSupply(t.Context(), c.store, writer.RootKey, allowsUnattested)
		require.NoError(t, err)
		require.Equal(t, expected, supply.GetState().SignerKeyIDs)
	}
}
