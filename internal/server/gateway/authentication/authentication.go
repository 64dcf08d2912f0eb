// Package authentication finds the credential of an API client, and checks its roles.
package authentication

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kalden/kalden/internal/server/config"
)

// AnyRole marks a method that every authenticated client may call.
const AnyRole config.Role = "any"

// Caller is an authenticated client. It keeps what the client presented, so that a stream can check
// it again.
type Caller struct {
	Identity string
	// Credential is the entry that was current when the call began.
	Credential *config.Credential

	credentials *config.Credentials
	token       string
	certificate *x509.Certificate
}

type callerKey struct{}

// WithCaller returns a context for which GetCaller returns caller.
func WithCaller(ctx context.Context, caller *Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// GetCaller returns the client of a call that has passed AuthenticateCaller.
func GetCaller(ctx context.Context) *Caller { return ctx.Value(callerKey{}).(*Caller) }

// AuthenticateCaller returns ctx with the caller. An Authorization header takes precedence over a client
// certificate, also when it is wrong. Both protocols call it before they read a request body.
func AuthenticateCaller(ctx context.Context, credentials *config.Credentials, authorization []string, connection *tls.ConnectionState) (context.Context, error) {
	presented := &Caller{credentials: credentials}
	switch {
	case len(authorization) > 0:
		scheme, token, _ := strings.Cut(authorization[0], " ")
		presented.token = strings.TrimSpace(token)
		if len(authorization) > 1 || !strings.EqualFold(scheme, "Bearer") || presented.token == "" {
			return ctx, status.Error(codes.Unauthenticated, "the Authorization header must occur once, as: Bearer TOKEN")
		}
	case len(connection.VerifiedChains) > 0:
		presented.certificate = connection.VerifiedChains[0][0]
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

// FindCredential returns the current entry of the credentials file for what a client presented.
func (c *Caller) FindCredential() (*config.Credential, error) {
	if c.certificate != nil {
		if credential := c.credentials.FindCertificate(c.certificate); credential != nil {
			return credential, nil
		}
		return nil, status.Errorf(codes.Unauthenticated, "the client certificate of %q is unknown or revoked", c.certificate.Subject.CommonName)
	}
	if credential := c.credentials.FindToken(c.token); credential != nil {
		return credential, nil
	}
	return nil, status.Error(codes.Unauthenticated, "the bearer token is unknown or revoked")
}

// CheckRole returns a PermissionDenied error that names operation unless credential has role.
func CheckRole(credential *config.Credential, role config.Role, operation string) error {
	if role != AnyRole && !credential.HasRole(role) {
		return status.Errorf(codes.PermissionDenied, "%s needs the role %q; credential %q has %q", operation, role, credential.Name, credential.Roles)
	}
	return nil
}
