package provision

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/server/config"
)

const clientUnit = "client"

// ListCredentials returns the credentials that have not been revoked.
func (l Layout) ListCredentials() ([]config.Credential, error) {
	file, err := config.LoadCredentialsFile(l.getOperatorFile(credentialsFile))
	if err != nil {
		return nil, err
	}
	return file.Credentials, nil
}

// CreateCredential issues a token, or a client certificate, and writes it to GetClusterFile(name)
// and its digest to the credentials file of every gateway.
func (d *Directory) CreateCredential(name, identity string, roles []config.Role, useCertificate bool) error {
	token := rand.Text()
	credential := config.Credential{Name: name, Identity: identity, Roles: roles, TokenSHA256: config.GetDigest([]byte(token))}
	if err := credential.Validate(); err != nil {
		return err
	}
	credentials, err := d.ListCredentials()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(credentials, func(other config.Credential) bool { return other.Name == name }) {
		return fmt.Errorf("credential name=%q exists; to rotate it, create another name with the same identity", name)
	}

	directory := filepath.Dir(d.GetClusterFile(name))
	if err := durable.MkdirAll(directory, config.DirectoryMode); err != nil {
		return err
	}
	cluster := config.Cluster{Version: config.FormatVersion, CAFile: apiCAFile, EvidenceKeyFile: evidenceKeyFile}
	for _, gateway := range d.topology.Gateways {
		cluster.Gateways = append(cluster.Gateways, config.ClusterGateway{Name: gateway.Name, URL: "https://" + gateway.Address})
	}
	if useCertificate {
		pair, err := issueCertificate(d.authorities[APIAuthority], filepath.Join(directory, apiKeyPairFile), clientUnit, identity, nil, x509.ExtKeyUsageClientAuth)
		if err != nil {
			return err
		}
		credential.TokenSHA256, credential.CertificateSHA256 = "", config.GetDigest(pair.certificate.Raw)
		credential.CertificateExpiry, credential.IssuerSHA256 = pair.certificate.NotAfter, config.GetDigest(d.authorities[APIAuthority].certificate.Raw)
		cluster.CertificateFile, cluster.KeyFile = apiKeyPairFile, apiKeyPairFile
	} else {
		cluster.Token = token
	}
	err = errors.Join(
		d.writeTrusted(APIAuthority, directory),
		d.copyOperatorFile(evidenceKeyFile, directory, config.PublicMode),
		config.WriteJSON(d.GetClusterFile(name), cluster, config.SecretMode),
	)
	if err != nil {
		return err
	}
	return d.writeCredentials(append(credentials, credential))
}

// RevokeCredential removes credential name from the credentials file of every gateway.
func (d *Directory) RevokeCredential(name string) error {
	credentials, err := d.ListCredentials()
	if err != nil {
		return err
	}
	index := slices.IndexFunc(credentials, func(credential config.Credential) bool { return credential.Name == name })
	if index < 0 {
		return fmt.Errorf("credential name=%q does not exist", name)
	}
	return d.writeCredentials(slices.Delete(credentials, index, index+1))
}

// writeCredentials writes the operator's copy last, so that a command that failed can be repeated.
func (d *Directory) writeCredentials(credentials []config.Credential) error {
	file := config.CredentialsFile{Version: config.FormatVersion, Credentials: credentials}
	err := forEachMember(d.topology.Gateways, func(_ int, gateway Member) error {
		return config.WriteJSON(filepath.Join(d.GetGatewayDirectory(gateway.Name), credentialsFile), file, config.SecretMode)
	})
	if err != nil {
		return err
	}
	return config.WriteJSON(d.getOperatorFile(credentialsFile), file, config.SecretMode)
}
