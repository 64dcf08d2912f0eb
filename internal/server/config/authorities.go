package config

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"slices"
)

// FormatKeyID abbreviates the subject key identifier of a CA, which is the authority key identifier of its certificates.
func FormatKeyID(keyID []byte) string { return fmt.Sprintf("%.8x", keyID) }

// ListAuthorityKeyIDs returns the sorted FormatKeyID of the certificates in caFile. Like
// LoadCertificatePool, it skips other PEM blocks.
func ListAuthorityKeyIDs(caFile string) (keyIDs []string, err error) {
	content, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("load ca_file: %w", err)
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			keyIDs = append(keyIDs, FormatKeyID(certificate.SubjectKeyId))
		}
	}
	slices.Sort(keyIDs)
	return slices.Compact(keyIDs), nil
}
