package config

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/kalden/kalden/internal/base/textfile"
)

// TLSFiles names the PEM files of one end of a TLS connection.
type TLSFiles struct {
	// CAFile holds the certificates that are trusted to sign the other end's.
	CAFile          string `json:"ca_file"`
	CertificateFile string `json:"certificate_file"`
	KeyFile         string `json:"key_file"`
}

func (f TLSFiles) validateFields(field string) error {
	return errors.Join(
		validatePresent(field+".ca_file", f.CAFile),
		validatePresent(field+".certificate_file", f.CertificateFile),
		validatePresent(field+".key_file", f.KeyFile),
	)
}

// LoadClusterTLS returns the mutual TLS settings of the node protocol, for both accepting and
// dialing. The certificate and key are read again when their files change.
func (p *Process) LoadClusterTLS() (*tls.Config, error) {
	return p.ClusterTLS.loadConfig(tls.RequireAndVerifyClientCert, tls.VersionTLS13, "")
}

// LoadClusterTLS also refuses the certificate of another process, with which the node would take
// that one's place among its peers.
func (n *Node) LoadClusterTLS() (*tls.Config, error) {
	return n.ClusterTLS.loadConfig(tls.RequireAndVerifyClientCert, tls.VersionTLS13, n.Address)
}

// LoadAPITLS returns the server settings of the API. A client certificate is optional, and is
// verified if present. The certificate and key are read again when their files change.
func (g *Gateway) LoadAPITLS() (*tls.Config, error) {
	return g.APITLS.loadConfig(tls.VerifyClientCertIfGiven, tls.VersionTLS12, "")
}

// loadConfig accepts any common name if nodeAddress is empty.
func (f TLSFiles) loadConfig(clientAuth tls.ClientAuthType, minVersion uint16, nodeAddress string) (*tls.Config, error) {
	authorities, err := LoadCertificatePool(f.CAFile)
	if err != nil {
		return nil, err
	}
	certificate, err := newReloader(func() (*tls.Certificate, error) {
		pair, err := textfile.LoadKeyPair(f.CertificateFile, f.KeyFile)
		if err == nil && nodeAddress != "" && pair.Leaf.Subject.CommonName != nodeAddress {
			err = fmt.Errorf("the certificate belongs to another process: it has CN=%q, expected address=%q", pair.Leaf.Subject.CommonName, nodeAddress)
		}
		return &pair, err
	}, f.CertificateFile, f.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("load certificate_file=%q key_file=%q: %w", f.CertificateFile, f.KeyFile, err)
	}
	// After a failed reload the previous certificate stays in use: it grants nobody access to this process.
	getCertificate := func() *tls.Certificate {
		pair, _ := certificate.getValue()
		return pair
	}
	return &tls.Config{
		MinVersion: minVersion,
		RootCAs:    authorities,
		ClientCAs:  authorities,
		ClientAuth: clientAuth,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return getCertificate(), nil
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return getCertificate(), nil
		},
	}, nil
}

// LoadCertificatePool reads the PEM certificates in caFile.
func LoadCertificatePool(caFile string) (*x509.CertPool, error) {
	content, err := textfile.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("load ca_file: %w", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("ca_file=%q holds no PEM certificate", caFile)
	}
	return pool, nil
}
