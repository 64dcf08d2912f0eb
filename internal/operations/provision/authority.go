package provision

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"time"

	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/base/textfile"
	"github.com/kalden/kalden/internal/server/config"
)

const (
	day                 = 24 * time.Hour
	authorityValidity   = 20 * 365 * day
	certificateValidity = 2 * 365 * day
	// clockTolerance backdates certificates, so that a server with a slow clock accepts them.
	clockTolerance = 7 * day
)

// keyPair is a certificate and its private key. They are stored in one PEM file, so that replacing
// them is atomic.
type keyPair struct {
	certificate *x509.Certificate
	key         any
}

// createAuthority gives each CA another subject, because two are trusted during a rotation.
// All CAs of one cluster have its ID.
func createAuthority(authority Authority, cluster config.ClusterID) (*keyPair, error) {
	return signCertificate(nil, authorityValidity, &x509.Certificate{
		Subject:  pkix.Name{CommonName: fmt.Sprintf("Kalden %s CA %.8s", authority, rand.Text()), SerialNumber: string(cluster)},
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	})
}

func newClusterID() config.ClusterID { return config.ClusterID(rand.Text()) }

func loadKeyPair(path string) (*keyPair, error) {
	pair, err := textfile.LoadKeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", path, err)
	}
	return &keyPair{certificate: pair.Leaf, key: pair.PrivateKey}, nil
}

// issueCertificate writes a new key and its certificate, signed by authority, to path.
func issueCertificate(authority *keyPair, path, unit, commonName string, hosts []string, usages ...x509.ExtKeyUsage) (*keyPair, error) {
	template := &x509.Certificate{
		Subject:  pkix.Name{OrganizationalUnit: []string{unit}, CommonName: commonName},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: usages,
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	pair, err := signCertificate(authority, certificateValidity, template)
	if err != nil {
		return nil, err
	}
	return pair, pair.writeSecret(path)
}

// signCertificate generates a key and signs template for it. A nil issuer means self-signed.
func signCertificate(issuer *keyPair, validity time.Duration, template *x509.Certificate) (*keyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate a key for subject=%q: %w", template.Subject, err)
	}
	if issuer == nil {
		issuer = &keyPair{certificate: template, key: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockTolerance), time.Now().Add(validity)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return nil, fmt.Errorf("sign the certificate of subject=%q: %w", template.Subject, err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	return &keyPair{certificate: certificate, key: key}, err
}

func (p *keyPair) encodeCertificate() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: p.certificate.Raw})
}

func (p *keyPair) writeCertificate(path string) error {
	return durable.WriteFile(path, p.encodeCertificate(), config.PublicMode)
}

func (p *keyPair) writeSecret(path string) error {
	key, err := x509.MarshalPKCS8PrivateKey(p.key)
	if err != nil {
		return fmt.Errorf("encode the key for %s: %w", path, err)
	}
	content := append(p.encodeCertificate(), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	return durable.WriteFile(path, content, config.SecretMode)
}
