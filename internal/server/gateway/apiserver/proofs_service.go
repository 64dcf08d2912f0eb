package apiserver

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/proofs"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// proofTokenFormat holds the bounds of the remaining entries. It selects nothing that its holder could not request without it.
const proofTokenFormat = "%d-%d"

// rotatedTokenSuffix follows the bounds if proofs.Query.IsRotated is set.
const rotatedTokenSuffix = "-r"

// externalIDTokenSuffix follows that if proofs.Query.CoversExternalIDs is set. Release b2df62df refuses such a token.
const externalIDTokenSuffix = "-x"

var proofsRoles = map[string]config.Role{
	kaldenv1.Proofs_ProveStatement_FullMethodName: config.RoleRead,
	kaldenv1.Proofs_PublishState_FullMethodName:   config.RoleAdmin,
}

type proofsService struct {
	kaldenv1.UnimplementedProofsServer
	*Server
}

func (s *Server) publishStateRootMetric(registry *prometheus.Registry) {
	gauge := promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "kalden_gateway_state_root_timestamp_seconds", Help: "The cutoff of the newest state root, up to which statements can be proved; 0 without one.",
	})
	eventloop.Repeat(s.core.Loop, time.Second, func() {
		gauge.Set(float64(s.core.Proofs.GetLastHead().Newest.CutoffTimestamp) / float64(time.Second))
	})
}

// convertProofBound keeps a time since 1970 that precedes every commit, because a proof states its bounds.
func convertProofBound(instant time.Time) uint64 {
	if timestamp := ledger.ConvertTime(instant); timestamp != 1 || !instant.After(time.Unix(0, 0)) {
		return timestamp
	}
	return uint64(instant.UnixNano())
}

func parseProofQuery(request *kaldenv1.ProveStatementRequest) (proofs.Query, error) {
	query := proofs.Query{AccountID: request.Id}
	if err := ledger.ValidateAccountID("id", request.Id); err != nil {
		return query, err
	}
	if request.PageToken == "" {
		period, err := ledger.ParsePeriod(request.From, request.To, request.TimeZone)
		query.MinTimestamp, query.MaxTimestamp = convertProofBound(period.First), convertProofBound(period.Last)
		return query, err
	}
	var bounds string
	bounds, query.CoversExternalIDs = strings.CutSuffix(request.PageToken, externalIDTokenSuffix)
	bounds, query.IsRotated = strings.CutSuffix(bounds, rotatedTokenSuffix)
	_, _ = fmt.Sscanf(bounds, proofTokenFormat, &query.MinTimestamp, &query.MaxTimestamp) // The comparison detects a failure.
	if fmt.Sprintf(proofTokenFormat, query.MinTimestamp, query.MaxTimestamp) != bounds || query.MinTimestamp == 0 || query.MinTimestamp > query.MaxTimestamp {
		return query, status.Errorf(codes.InvalidArgument, "page_token=%.64q was not returned by this call", request.PageToken)
	}
	return query, nil
}

func (s *proofsService) ProveStatement(ctx context.Context, request *kaldenv1.ProveStatementRequest) (*kaldenv1.ProveStatementResponse, error) {
	query, err := parseProofQuery(request)
	if err != nil {
		return nil, err
	}
	query.IsCosigned, query.Identity = request.Cosigned, authentication.GetCaller(ctx).Identity
	var text []byte
	if request.PageToken == "" {
		type proof struct {
			header *statetree.Header
			query  proofs.Query
		}
		requested := query
		prove := func(task *eventloop.Task, deadline time.Duration) (result proof, err error) {
			result.query = requested
			result.header, err = s.core.Proofs.ProveStatement(task, &result.query, deadline)
			return result, err
		}
		proved, err := runBulkTask(ctx, s.Server, 3*proofCost, repeatWhileCallerWaits(ctx, s.Server, prove))
		if err != nil {
			return nil, err
		}
		text, query = statetree.AppendLine(nil, proved.header), proved.query
	}
	lines, err := runBulkTask(ctx, s.Server, proofs.PageSize/rowsPerCost, func(task *eventloop.Task, deadline time.Duration) (proofs.Lines, error) {
		return s.core.Proofs.ReadLines(task, query, min(deadline, s.core.Loop.Now()+core.DefaultTimeout))
	})
	if err != nil {
		return nil, err
	}
	response := &kaldenv1.ProveStatementResponse{Text: string(text) + string(lines.Text)}
	if lines.NextTimestamp != 0 {
		response.NextPageToken = fmt.Sprintf(proofTokenFormat, lines.NextTimestamp, query.MaxTimestamp)
		if query.IsRotated {
			response.NextPageToken += rotatedTokenSuffix
		}
		if query.CoversExternalIDs {
			response.NextPageToken += externalIDTokenSuffix
		}
	}
	return response, nil
}

func (s *proofsService) PublishState(ctx context.Context, request *kaldenv1.PublishStateRequest) (*kaldenv1.PublishStateResponse, error) {
	publication, err := runEvidenceTask(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (proofs.Publication, error) {
		now := s.core.Loop.Now()
		timeout := min(deadline-now, 2*core.DefaultTimeout)
		return s.core.Proofs.Publish(task, proofs.Request{MinCutoffTimestamp: request.MinCutoffTimestamp, Rebuilds: request.Rebuild}, now+timeout/2, now+timeout)
	})
	if err != nil {
		return nil, err
	}
	return &kaldenv1.PublishStateResponse{
		MinCutoffTimestamp: publication.MinCutoffTimestamp, Sealed: publication.Root.TransferID != 0, CompletedPercent: uint32(publication.CompletedPercent),
		CutoffTimestamp: publication.Root.CutoffTimestamp, TransferId: publication.Root.TransferID,
	}, nil
}
