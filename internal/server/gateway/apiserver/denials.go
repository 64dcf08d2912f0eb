package apiserver

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kalden/kalden/internal/server/gateway/authentication"
)

// maxLoggedTextBytes bounds each value of a log line that a client can choose.
const maxLoggedTextBytes = 400

// reportDenial logs and counts err if it is Unauthenticated or PermissionDenied. method is a gRPC method or an HTTP path.
func (s *Server) reportDenial(ctx context.Context, method string, err error) {
	code := status.Code(err)
	if code != codes.PermissionDenied && code != codes.Unauthenticated {
		return
	}
	identity, credentialName := authentication.GetIdentity(ctx), ""
	if identity != "" {
		credentialName = authentication.GetCaller(ctx).Credential.Name
	}
	if code == codes.PermissionDenied {
		s.metrics.denialCount.Inc()
	}
	s.denials.LogDenial(credentialName, func() []any {
		return []any{
			"identity", identity, "address", getConnection(ctx).RemoteAddr().String(), "method", truncateText(method, maxLoggedTextBytes),
			"code", code.String(), "reason", truncateText(status.Convert(err).Message(), maxLoggedTextBytes),
		}
	})
}
