package config

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Role permits a group of API calls. No role implies another.
type Role string

// Roles.
const (
	// RolePost opens accounts, posts transfers, holds and reversals, and looks up and cancels request keys.
	RolePost Role = "post"
	// RoleManage, with RolePost, opens accounts that may become negative, and changes the overdraft limit and the status of accounts.
	RoleManage Role = "manage"
	// RoleForce, with RolePost, posts transfers and reversals that skip the check of funds.
	RoleForce Role = "force"
	// RoleImport, with RolePost, gives openings and transfers the time that they had in another ledger.
	RoleImport Role = "import"
	// RoleRead reads accounts, balances, statements and the evidence of single transfers.
	RoleRead Role = "read"
	// RoleAudit reads the whole evidence log and runs audits.
	RoleAudit Role = "audit"
	// RoleMonitor uses the web console: it sees nodes, hot accounts and the outcome of any request key.
	RoleMonitor Role = "monitor"
	// RoleBackup reads refusals and cancellations, and attaches a backup. A backup also needs RoleAudit.
	RoleBackup Role = "backup"
	// RoleWitness reads checkpoints and consistency proofs, and reports their cosignatures.
	RoleWitness Role = "witness"
	// RoleAdmin changes ranges and nodes.
	RoleAdmin Role = "admin"
)

// AllRoles lists every role.
var AllRoles = []Role{RolePost, RoleManage, RoleForce, RoleImport, RoleRead, RoleAudit, RoleBackup, RoleWitness, RoleMonitor, RoleAdmin}

// Credential maps one token or client certificate to an identity. Several credentials can have
// the same identity, which scopes request keys.
type Credential struct {
	Name     string `json:"name"`
	Identity string `json:"identity"`
	Roles    []Role `json:"roles"`
	Scope
	// Exactly one of the two digests is set, in lower-case hexadecimal.
	TokenSHA256       string `json:"token_sha256,omitempty"`
	CertificateSHA256 string `json:"certificate_sha256,omitempty"`
	// CertificateExpiry is the end of the certificate's validity, for monitoring.
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
	// IssuerSHA256 is the digest of the certificate's CA, which a rotation must not drop yet.
	IssuerSHA256 string `json:"issuer_sha256,omitempty"`
	// Admission may be nil. Only the observer of Credentials.ObserveVersions sets it, during its call.
	Admission *Admission `json:"-"`
}

// HasRole reports whether the credential has role.
func (c *Credential) HasRole(role Role) bool { return slices.Contains(c.Roles, role) }

// Validate returns an error for each field with an unusable value.
func (c *Credential) Validate() error {
	problems := []error{ValidateName("name", c.Name), ValidateName("identity", c.Identity), validateMinimum("len(roles)", len(c.Roles), 1), c.validateScope()}
	for _, role := range c.Roles {
		if !slices.Contains(AllRoles, role) {
			problems = append(problems, fmt.Errorf("roles: %q is not one of %v", role, AllRoles))
		}
	}
	digest, err := hex.DecodeString(c.TokenSHA256 + c.CertificateSHA256)
	if err != nil || len(digest) != sha256.Size || (c.TokenSHA256 != "" && c.CertificateSHA256 != "") {
		problems = append(problems, fmt.Errorf("exactly one of token_sha256=%q and certificate_sha256=%q must be 64 hexadecimal digits",
			c.TokenSHA256, c.CertificateSHA256))
	}
	return errors.Join(problems...)
}

// GetDigest returns the value of token_sha256 for a token, or of certificate_sha256 for a DER certificate.
func GetDigest(content []byte) string {
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:])
}

// CredentialsFile lists the credentials that gateways accept. It holds no secret.
type CredentialsFile struct {
	Version     int          `json:"version"`
	Credentials []Credential `json:"credentials"`
	// RetiredIdentities have no credential, but may own request keys.
	RetiredIdentities []string `json:"retired_identities,omitempty"`
}

// LoadCredentialsFile reads and validates a credentials file.
func LoadCredentialsFile(path string) (*CredentialsFile, error) {
	file := &CredentialsFile{}
	if err := ReadJSON(path, file); err != nil {
		return nil, err
	}
	for index := range file.Credentials {
		if err := file.Credentials[index].Validate(); err != nil {
			return nil, fmt.Errorf("validate %s: credentials[%d]: %w", path, index, err)
		}
	}
	return file, nil
}

// CredentialKey is the digest of what a client presented.
type CredentialKey struct {
	isCertificate bool
	digest        [sha256.Size]byte
}

type credentialIndex map[CredentialKey]*Credential

// Credentials authenticates clients against a credentials file, which it reads again after a
// change. While it cannot, every method fails: the change may be a revocation. It is safe for concurrent use.
type Credentials struct{ index *reloader[credentialIndex] }

// OpenCredentials reads the credentials file at path.
func OpenCredentials(path string) (*Credentials, error) {
	index, err := newReloader(func() (*credentialIndex, error) { return loadCredentialIndex(path) }, path)
	if err != nil {
		return nil, fmt.Errorf("load credentials_file: %w", err)
	}
	return &Credentials{index: index}, nil
}

func loadCredentialIndex(path string) (*credentialIndex, error) {
	file, err := LoadCredentialsFile(path)
	if err != nil {
		return nil, err
	}
	index := credentialIndex{}
	for _, credential := range file.Credentials {
		key := CredentialKey{isCertificate: credential.CertificateSHA256 != ""}
		if _, err := hex.Decode(key.digest[:], []byte(credential.TokenSHA256+credential.CertificateSHA256)); err != nil {
			return nil, fmt.Errorf("decode the digest of name=%q: %w", credential.Name, err)
		}
		if other := index[key]; other != nil {
			return nil, fmt.Errorf("validate %s: name=%q and name=%q have the same digest", path, other.Name, credential.Name)
		}
		index[key] = &credential
	}
	return &index, nil
}

// ObserveVersions calls observe with the current credentials, and with each later list before that is accepted. observe must not block.
func (c *Credentials) ObserveVersions(observe func([]*Credential)) {
	c.index.observeValues(func(index *credentialIndex) { observe(slices.Collect(maps.Values(*index))) })
}

// ListCredentials returns the accepted credentials, in no particular order.
func (c *Credentials) ListCredentials() ([]*Credential, error) {
	index, err := c.index.getValue()
	if err != nil {
		return nil, err
	}
	return slices.Collect(maps.Values(*index)), nil
}

// NewTokenKey returns the key of a bearer token.
func NewTokenKey(token string) CredentialKey {
	return CredentialKey{digest: sha256.Sum256([]byte(token))}
}

// NewCertificateKey returns the key of a client certificate that TLS has verified.
func NewCertificateKey(certificate *x509.Certificate) CredentialKey {
	return CredentialKey{isCertificate: true, digest: sha256.Sum256(certificate.Raw)}
}

// FindCredential returns the credential of key, or nil. It waits for the Admission of that credential, and after a timeout returns it with ErrNotAdmitted.
func (c *Credentials) FindCredential(key CredentialKey) (*Credential, error) {
	var expired *Admission
	for {
		index, err := c.index.getValue()
		if err != nil {
			return nil, err
		}
		credential := (*index)[key]
		if credential == nil || credential.Admission.IsGranted() {
			return credential, nil
		} else if credential.Admission == expired {
			return credential, ErrNotAdmitted
		}
		// The credential can be revoked during the wait, so the lookup is repeated.
		credential.Admission.waitForGrant()
		expired = credential.Admission
	}
}
