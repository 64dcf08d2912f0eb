// Package authentication finds the credential of an API client, checks its roles, and logs denied calls.
package authentication

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/server/config"
)

// AnyRole marks a method that every authenticated client may call.
const AnyRole config.Role = "any"

// A role with roleSeparator lists alternatives.
const (
	roleSeparator = " or "
	// LogReaderRole marks a method without which neither a receipt nor the whole log can be verified.
	LogReaderRole = config.RoleRead + roleSeparator + config.RoleAudit
	// KeyReaderRole also covers the revocation of a signing key.
	KeyReaderRole = LogReaderRole + roleSeparator + config.RoleAdmin
	// ActionReaderRole marks the list of administrative actions.
	ActionReaderRole = config.RoleAudit + roleSeparator + config.RoleAdmin
)

// ErrCredentialsUnavailable refuses every call while the credentials file cannot be loaded. Its code
// makes a client try another gateway.
var ErrCredentialsUnavailable = status.Error(codes.Unavailable, "the gateway cannot load its credentials_file, so it accepts no call; its log has the cause")

// Caller is an authenticated client. It keeps what the client presented, so that a stream can check
// it again.
type Caller struct {
	Identity string
	// Credential is the entry that was current when the call began or, in a unary handler, when its request had arrived.
	Credential *config.Credential

	credentials *config.Credentials
	key         config.CredentialKey
	certificate *x509.Certificate
	expiry      time.Time
}

type callerKey struct{}

// WithCaller returns a context for which GetCaller returns caller.
func WithCaller(ctx context.Context, caller *Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// WithCredential returns a context whose caller has credential, a later result of Caller.FindCredential.
func WithCredential(ctx context.Context, credential *config.Credential) context.Context {
	if GetCaller(ctx).Credential == credential {
		return ctx
	}
	updated := *GetCaller(ctx)
	updated.Credential = credential
	return WithCaller(ctx, &updated)
}

// GetCaller returns the client of a call that has passed AuthenticateCaller.
func GetCaller(ctx context.Context) *Caller { return ctx.Value(callerKey{}).(*Caller) }

// GetIdentity returns the identity of the caller, or "" if the call failed before it was authenticated.
func GetIdentity(ctx context.Context) string {
	if caller, isAuthenticated := ctx.Value(callerKey{}).(*Caller); isAuthenticated {
		return caller.Identity
	}
	return ""
}

// AuthenticateCaller returns ctx with the caller. An Authorization header takes precedence over a client
// certificate, also when it is wrong. Both protocols call it before they read a request body.
func AuthenticateCaller(ctx context.Context, credentials *config.Credentials, authorization []string, connection *tls.ConnectionState) (context.Context, error) {
	presented := &Caller{credentials: credentials}
	switch {
	case len(authorization) > 0:
		scheme, token, _ := strings.Cut(authorization[0], " ")
		token = strings.TrimSpace(token)
		presented.key = config.NewTokenKey(token)
		if len(authorization) > 1 || !strings.EqualFold(scheme, "Bearer") || token == "" {
			return ctx, status.Error(codes.Unauthenticated, "the Authorization header must occur once, as: Bearer TOKEN")
		}
	case len(connection.VerifiedChains) > 0:
		chain := connection.VerifiedChains[0]
		presented.certificate, presented.expiry = chain[0], transport.GetChainExpiry(chain)
		presented.key = config.NewCertificateKey(chain[0])
	default:
		return ctx, status.Error(codes.Unauthenticated, "the call needs an Authorization header with a bearer token, or a client certificate")
	}
	credential, err := presented.FindCredential()
	if err != nil {
		return ctx, err
	}
	presented.Identity, presented.Credential = credential.Identity, credential
	return WithCaller(ctx, presented), nil
}

// FindCredential returns the current entry of the credentials file for what the client presented. CheckRole limits one that is not admitted.
func (c *Caller) FindCredential() (*config.Credential, error) {
	if c.certificate != nil && time.Now().After(c.expiry) {
		return nil, status.Errorf(codes.Unauthenticated, "the client certificate of %q expired at %s", c.certificate.Subject.CommonName, c.expiry.UTC().Format(time.RFC3339))
	}
	credential, err := c.credentials.FindCredential(c.key)
	switch {
	case err != nil && !errors.Is(err, config.ErrNotAdmitted):
		return nil, ErrCredentialsUnavailable
	case credential != nil:
		return credential, nil
	case c.certificate != nil:
		return nil, status.Errorf(codes.Unauthenticated, "the client certificate of %q is unknown or revoked", c.certificate.Subject.CommonName)
	default:
		return nil, status.Error(codes.Unauthenticated, "the bearer token is unknown or revoked")
	}
}

// CheckRole returns a PermissionDenied error that names operation unless credential has role. It returns an Unavailable error if
// credential is not admitted yet, except for the roles that observe and repair an outage. Each change by config.RoleAdmin has its own record.
func CheckRole(credential *config.Credential, role config.Role, operation string) error {
	hasRole := func(name string) bool { return credential.HasRole(config.Role(name)) }
	if role != AnyRole && !slices.ContainsFunc(strings.Split(string(role), roleSeparator), hasRole) {
		return status.Errorf(codes.PermissionDenied, "%s needs the role %q; credential %q has %q", operation, role, credential.Name, credential.Roles)
	}
	if role == AnyRole || credential.Admission.IsGranted() {
		return nil
	}
	hasOperatorRole := func(name string) bool {
		return (config.Role(name) == config.RoleAdmin || config.Role(name) == config.RoleMonitor) && hasRole(name)
	}
	if !slices.ContainsFunc(strings.Split(string(role), roleSeparator), hasOperatorRole) {
		return status.Error(codes.Unavailable, config.ErrNotAdmitted.Error())
	}
	return nil
}
