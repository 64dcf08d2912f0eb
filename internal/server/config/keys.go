package config

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/kalden/kalden/evidence"
)

// ReadEvidenceKey reads the public root key that the cluster file at clusterPath names.
func ReadEvidenceKey(clusterPath string) (ed25519.PublicKey, error) {
	file, err := LoadCluster(clusterPath)
	if err != nil {
		return nil, err
	}
	key, err := evidence.ReadPublicKey(file.EvidenceKeyFile)
	if err != nil {
		return nil, fmt.Errorf("evidence_key_file of %s: %w", clusterPath, err)
	}
	return key, nil
}

// ReadSigners reads the gateway's certified keys for records and for checkpoints.
func (g *Gateway) ReadSigners() (recordSigner, checkpointSigner *evidence.Signer, err error) {
	recordSigner, recordErr := evidence.ReadSigner(g.SigningKeyFile, evidence.PurposeRecords)
	checkpointSigner, checkpointErr := evidence.ReadSigner(g.CheckpointKeyFile, evidence.PurposeCheckpoints)
	return recordSigner, checkpointSigner, errors.Join(recordErr, checkpointErr)
}
