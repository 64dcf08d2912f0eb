package config

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"strings"

	"github.com/kalden/kalden/internal/base/textfile"
)

// derivedIDPrefix starts the ID of a cluster whose first CA had none.
const derivedIDPrefix = "ca-"

// ClusterID identifies a cluster. It is the serial number attribute in the subject of the cluster CA,
// which a rotation passes on to the next CA.
type ClusterID string

// IsDerived reports whether the cluster is older than cluster IDs, and so than owner files.
func (id ClusterID) IsDerived() bool { return strings.HasPrefix(string(id), derivedIDPrefix) }

// GetClusterID returns the ID in the certificate of a cluster CA, or else one derived from its key.
func GetClusterID(authority *x509.Certificate) ClusterID {
	if id := authority.Subject.SerialNumber; id != "" {
		return ClusterID(id)
	}
	return ClusterID(fmt.Sprintf("%s%.24s", derivedIDPrefix, GetDigest(authority.RawSubjectPublicKeyInfo)))
}

// LoadClusterID reads the ID of the first CA that the process trusts.
func (p *Process) LoadClusterID() (ClusterID, error) {
	content, err := textfile.ReadFile(p.ClusterTLS.CAFile)
	if err != nil {
		return "", fmt.Errorf("load ca_file: %w", err)
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return "", fmt.Errorf("ca_file=%q holds no PEM certificate", p.ClusterTLS.CAFile)
	}
	authority, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return "", fmt.Errorf("parse ca_file=%q: %w", p.ClusterTLS.CAFile, err)
	}
	return GetClusterID(authority), nil
}
