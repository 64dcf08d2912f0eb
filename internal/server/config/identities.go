package config

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
)

// ListIdentities returns every identity that has or had a credential, sorted.
func (f *CredentialsFile) ListIdentities() []string {
	identities := slices.Clone(f.RetiredIdentities)
	for _, credential := range f.Credentials {
		identities = append(identities, credential.Identity)
	}
	slices.Sort(identities)
	return slices.Compact(identities)
}

// SetCredentials replaces the credentials, and retires each identity that is left without one.
func (f *CredentialsFile) SetCredentials(credentials []Credential) {
	hasCredential := map[string]bool{}
	for _, credential := range credentials {
		hasCredential[credential.Identity] = true
	}
	f.RetiredIdentities = slices.DeleteFunc(f.ListIdentities(), func(identity string) bool { return hasCredential[identity] })
	f.Credentials = credentials
}

// Grant is what a credential is issued from. It authenticates nobody.
type Grant struct {
	Name           string `json:"name"`
	Identity       string `json:"identity"`
	Roles          []Role `json:"roles"`
	UseCertificate bool   `json:"use_certificate"`
	Scope
}

// GetGrant returns the grant from which an equivalent credential is issued.
func (c *Credential) GetGrant() Grant {
	return Grant{Name: c.Name, Identity: c.Identity, Roles: c.Roles, UseCertificate: c.CertificateSHA256 != "", Scope: c.Scope}
}

// Identities is the part of a credentials file that a backup stores. It omits the digests: otherwise
// a restore would accept a token that was revoked after the backup, or that the backup's host inserted.
type Identities struct {
	Grants  []Grant  `json:"grants"`
	Retired []string `json:"retired"`
	// LimitedGrants have a Scope. They are separate because a release without scopes ignores unknown fields here, and
	// would restore them without their limits.
	LimitedGrants []Grant `json:"limited_grants,omitempty"`
}

// ReadIdentities returns the encoded Identities of the credentials file at path. Above MaxIdentitiesBytes, it omits the largest
// grants, and returns the others together with an error that names them.
func ReadIdentities(path string) ([]byte, error) {
	file, err := LoadCredentialsFile(path)
	if err != nil {
		return nil, err
	}
	identities := file.getIdentities()
	encoded, err := json.Marshal(identities)
	if err != nil || len(encoded) <= MaxIdentitiesBytes {
		return encoded, err
	}
	omittedNames := identities.omitLargestGrants(len(encoded) - MaxIdentitiesBytes)
	sizeErr := fmt.Errorf("the credentials take %d bytes, but a backup stores at most %d, so a restore will not issue the omitted_count=%d largest, such as %q",
		len(encoded), MaxIdentitiesBytes, len(omittedNames), omittedNames[:min(len(omittedNames), 10)])
	if encoded, err = json.Marshal(identities); len(encoded) > MaxIdentitiesBytes {
		return nil, sizeErr
	}
	return encoded, cmp.Or(err, sizeErr)
}

func (f *CredentialsFile) getIdentities() Identities {
	identities := Identities{Retired: f.RetiredIdentities}
	for _, credential := range f.Credentials {
		if credential.IsLimited() {
			identities.LimitedGrants = append(identities.LimitedGrants, credential.GetGrant())
		} else {
			identities.Grants = append(identities.Grants, credential.GetGrant())
		}
	}
	return identities
}

// DecodeIdentities decodes the result of ReadIdentities. Empty input has no identities.
func DecodeIdentities(encoded []byte) (identities Identities, err error) {
	if len(encoded) == 0 {
		return identities, nil
	}
	if err := json.Unmarshal(encoded, &identities); err != nil {
		return identities, fmt.Errorf("decode the client identities: %w", err)
	}
	return identities, nil
}
