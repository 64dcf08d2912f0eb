package gateway

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/kalden/kalden/internal/server/config"
)

// anyRole marks a method that every authenticated client may call.
const anyRole config.Role = "any"

// caller is an authenticated client. It keeps what the client presented, so that a stream can check
// it again.
type caller struct {
	identity    string
	credential  *config.Credential
	token       string
	certificate *x509.Certificate
}

type callerKey struct{}

// getCaller returns the client of a call that has passed authenticate.
func getCaller(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

// authenticateCaller returns ctx with the caller. An Authorization header takes precedence over a client
// certificate, also when it is wrong. Both protocols call it before they read a request body.
func (s *server) authenticateCaller(ctx context.Context, authorization []string, connection *tls.ConnectionState) (context.Context, error) {
	presented := &caller{}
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
	credential, err := s.findCredential(presented)
	if err != nil {
		return ctx, err
	}
	presented.identity, presented.credential = credential.Identity, credential
	return context.WithValue(ctx, callerKey{}, presented), nil
}

// authenticateGRPC is a tap.ServerInHandle.
func (s *server) authenticateGRPC(ctx context.Context, info *tap.Info) (context.Context, error) {
	client, _ := peer.FromContext(ctx)
	connection := client.AuthInfo.(credentials.TLSInfo).State
	authenticated, err := s.authenticateCaller(ctx, info.Header.Get("authorization"), &connection)
	if err != nil {
		s.metrics.authenticationFailureCount.Inc()
	}
	return authenticated, err
}

// findCredential returns the current entry of the credentials file for what a client presented.
func (s *server) findCredential(presented *caller) (*config.Credential, error) {
	if presented.certificate != nil {
		if credential := s.credentials.FindCertificate(presented.certificate); credential != nil {
			return credential, nil
		}
		return nil, status.Errorf(codes.Unauthenticated, "the client certificate of %q is unknown or revoked", presented.certificate.Subject.CommonName)
	}
	if credential := s.credentials.FindToken(presented.token); credential != nil {
		return credential, nil
	}
	return nil, status.Error(codes.Unauthenticated, "the bearer token is unknown or revoked")
}

// authorizeMethod checks that credential has the role of method. A method without a role is denied.
func (s *server) authorizeMethod(credential *config.Credential, method string) error {
	role, isListed := s.roles[method]
	if !isListed {
		return status.Errorf(codes.PermissionDenied, "no role permits %s", method)
	}
	return checkRole(credential, role, method)
}

func checkRole(credential *config.Credential, role config.Role, operation string) error {
	if role != anyRole && !credential.HasRole(role) {
		return status.Errorf(codes.PermissionDenied, "%s needs the role %q; credential %q has %q", operation, role, credential.Name, credential.Roles)
	}
	return nil
}
