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

// ReadCredentials returns the credentials that have not been revoked, and the retired identities.
func (l Layout) ReadCredentials() (*config.CredentialsFile, error) {
	return config.LoadCredentialsFile(l.getOperatorFile(credentialsFile))
}

// ListCredentials returns the credentials that have not been revoked.
func (l Layout) ListCredentials() ([]config.Credential, error) {
	file, err := l.ReadCredentials()
	if err != nil {
		return nil, err
	}
	return file.Credentials, nil
}

func matchName(name string) func(config.Credential) bool {
	return func(credential config.Credential) bool { return credential.Name == name }
}

// findCredential refuses a name that a manual edit has repeated. It then returns the index of the first entry.
func findCredential(file *config.CredentialsFile, name string) (index int, err error) {
	if index = slices.IndexFunc(file.Credentials, matchName(name)); index < 0 {
		err = fmt.Errorf("credential name=%q does not exist", name)
	} else if slices.ContainsFunc(file.Credentials[index+1:], matchName(name)) {
		err = fmt.Errorf("several credentials have name=%q; give each its own name in %s, or revoke them all", name, credentialsFile)
	}
	return index, err
}

// renameRepeatedGrants gives each grant of a repeated name the lowest numeric suffix that is unused. None keeps the name,
// because it may be wider than the one whose files had it.
func renameRepeatedGrants(grants []config.Grant) {
	nameCounts := map[string]int{}
	for _, grant := range grants {
		nameCounts[grant.Name]++
	}
	for index, grant := range grants {
		for suffix := 1; nameCounts[grants[index].Name] > 1; suffix++ {
			if name := fmt.Sprintf("%.54s-%d", grant.Name, suffix); nameCounts[name] == 0 {
				grants[index].Name, nameCounts[name] = name, 1
			}
		}
	}
}

// ReadGrant returns the grant of credential name.
func (l Layout) ReadGrant(name string) (config.Grant, error) {
	file, err := l.ReadCredentials()
	if err != nil {
		return config.Grant{}, err
	}
	index, err := findCredential(file, name)
	if err != nil {
		return config.Grant{}, err
	}
	return file.Credentials[index].GetGrant(), nil
}

// createInitialCredentials issues a new secret for each grant of content, or AdminCredential if it has no
// identities, so a revoked one stays revoked. Every other identity of content is retired.
func (d *Directory) createInitialCredentials(content Content) error {
	identities, err := config.DecodeIdentities(content.Identities)
	if err != nil {
		return err
	}
	file := &config.CredentialsFile{Version: config.FormatVersion, RetiredIdentities: slices.Concat(identities.Retired, content.Callers)}
	if err := d.writeCredentials(file, nil); err != nil {
		return err
	}
	grants := slices.Concat(identities.Grants, identities.LimitedGrants)
	if len(content.Identities) == 0 {
		grants = append(grants, config.Grant{Name: AdminCredential, Identity: AdminCredential, Roles: config.AllRoles})
	}
	renameRepeatedGrants(grants)
	for _, grant := range grants {
		if err := d.IssueCredential(grant); err != nil {
			return fmt.Errorf("issue credential name=%q: %w", grant.Name, err)
		}
	}
	return nil
}

// RetireIdentities is Content.Callers for a directory that exists.
func (d *Directory) RetireIdentities(identities []string) error {
	file, err := d.ReadCredentials()
	if err != nil {
		return err
	}
	file.RetiredIdentities = append(file.RetiredIdentities, identities...)
	return d.writeCredentials(file, file.Credentials)
}

// CreateCredential is IssueCredential for a credential without prefixes.
func (d *Directory) CreateCredential(name, identity string, roles []config.Role, useCertificate bool) error {
	return d.IssueCredential(config.Grant{Name: name, Identity: identity, Roles: roles, UseCertificate: useCertificate})
}

// IssueCredential issues a token, or a client certificate, and writes it to GetClusterFile(grant.Name)
// and its digest to the credentials file of every gateway.
func (d *Directory) IssueCredential(grant config.Grant) error {
	name, token := grant.Name, rand.Text()
	credential := config.Credential{Name: name, Identity: grant.Identity, Roles: grant.Roles, Scope: grant.Scope, TokenSHA256: config.GetDigest([]byte(token))}
	if err := credential.Validate(); err != nil {
		return err
	}
	file, err := d.ReadCredentials()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(file.Credentials, matchName(name)) {
		return fmt.Errorf("credential name=%q exists; to replace it, run `kalden credential rotate %[1]s NEW_NAME`", name)
	}

	directory := filepath.Dir(d.GetClusterFile(name))
	if err := durable.MkdirAll(directory, config.DirectoryMode); err != nil {
		return err
	}
	cluster := config.Cluster{Version: config.FormatVersion, CAFile: apiCAFile, EvidenceKeyFile: evidenceKeyFile}
	for _, gateway := range d.topology.Gateways {
		cluster.Gateways = append(cluster.Gateways, config.ClusterGateway{Name: gateway.Name, URL: "https://" + gateway.Address})
	}
	if grant.UseCertificate {
		pair, err := issueCertificate(d.authorities[APIAuthority], filepath.Join(directory, apiKeyPairFile), clientUnit, grant.Identity, nil, x509.ExtKeyUsageClientAuth)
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
	return d.writeCredentials(file, append(file.Credentials, credential))
}

// GrantRoles adds roles to credential name, in the credentials file of every gateway. Its token or certificate stays.
func (d *Directory) GrantRoles(name string, roles []config.Role) error {
	file, err := d.ReadCredentials()
	if err != nil {
		return err
	}
	index, err := findCredential(file, name)
	if err != nil {
		return err
	}
	credential := &file.Credentials[index]
	for _, role := range roles {
		if !credential.HasRole(role) {
			credential.Roles = append(credential.Roles, role)
		}
	}
	if err := credential.Validate(); err != nil {
		return err
	}
	return d.writeCredentials(file, file.Credentials)
}

// RevokeCredential removes every credential of name from the credentials file of every gateway. Its identity stays known.
func (d *Directory) RevokeCredential(name string) error {
	file, err := d.ReadCredentials()
	if err != nil {
		return err
	}
	if index, err := findCredential(file, name); index < 0 {
		return err
	}
	return d.writeCredentials(file, slices.DeleteFunc(slices.Clone(file.Credentials), matchName(name)))
}

// writeCredentials stores file with credentials. It writes the operator's copy last, so that a
// command that failed can be repeated.
func (d *Directory) writeCredentials(file *config.CredentialsFile, credentials []config.Credential) error {
	file.SetCredentials(credentials)
	err := forEachMember(d.topology.Gateways, func(_ int, gateway Member) error {
		return config.WriteJSON(filepath.Join(d.GetGatewayDirectory(gateway.Name), credentialsFile), file, config.SecretMode)
	})
	if err != nil {
		return err
	}
	return config.WriteJSON(d.getOperatorFile(credentialsFile), file, config.SecretMode)
}
