package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
)

var causeNames = map[protocol.WaitCause]string{
	protocol.CauseAbsentVoter: "absent_voter", protocol.CauseLostEntries: "lost_entries", protocol.CauseConflict: "conflict",
	protocol.CauseNoMajority: "no_majority", protocol.CauseIncomplete: "incomplete",
}

var errNoHostMajority = status.Error(codes.Unavailable, "a majority of the oracle's hosts did not answer")

// queryWaits asks the oracle's hosts for the waits of all stores. The result has a name, or else the
// address, for each node in them. Each of its two queries gets half of timeout.
func (s *Service) queryWaits(task *eventloop.Task, timeout time.Duration) (answer protocol.RecoveryAnswer, hasMajority bool) {
	client := s.core.Recovery
	answer, hasMajority = client.QueryNodesWithin(task, client.ListHosts(keyspace.TableOracle), protocol.RecoveryQuery{}, timeout/2)
	var locations []protocol.Location
	for _, report := range answer.Reports {
		locations = append(locations, report.Location)
		for _, wait := range report.Waits {
			locations = append(locations, wait.Awaited)
		}
	}
	var unnamed []string
	for _, location := range locations {
		if answer.Names[location.Address] = s.getNodeName(location); answer.Names[location.Address] == location.Address {
			unnamed = append(unnamed, location.Address)
		}
	}
	if len(unnamed) > 0 {
		named, _ := client.QueryNodesWithin(task, client.ListHosts(keyspace.TablePlacement), protocol.RecoveryQuery{Addresses: unnamed}, timeout/2)
		for _, address := range unnamed {
			answer.Names[address] = cmp.Or(named.Names[address], address)
		}
	}
	return answer, hasMajority
}

// ListWaits returns two fields of the status: waiting_ranges and shared_anchor_node_count.
func (s *Service) ListWaits(task *eventloop.Task, timeout time.Duration) (waits []*kaldenv1.WaitingRanges, sharedAnchorCount uint32) {
	answer, _ := s.queryWaits(task, timeout)
	var surveys map[string]protocol.RecoveryAnswer
	// The cluster has a version once all its nodes have started.
	if len(answer.Reports) > 0 && s.core.Version.GetKnown() == 0 {
		addresses := mapItems(answer.Reports, func(report protocol.WaitReport) string { return report.Address })
		surveys = s.core.Recovery.CollectAnswers(task, slices.Compact(slices.Sorted(slices.Values(addresses))), protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{LacksQuorum: true}}, timeout/4)
	}
	return buildWaits(answer, surveys), uint32(answer.SharedAnchorCount)
}

// isFirstStart reports whether the replicas that share a range with the absent voter of wait are all as the cluster was created.
func isFirstStart(wait protocol.Wait, replicas []protocol.SurveyedReplica) bool {
	shared := filterItems(replicas, func(replica protocol.SurveyedReplica) bool {
		_, isMember := replica.Descriptor.FindStore(wait.Awaited.Store)
		return isMember
	})
	return (wait.Cause == protocol.CauseAbsentVoter || wait.Cause == protocol.CauseNoMajority) && len(shared) > 0 &&
		!slices.ContainsFunc(shared, func(replica protocol.SurveyedReplica) bool {
			return replica.LastIndex != 1 || replica.Descriptor.Generation != 1
		})
}

// buildWaits takes the surveys of the reporting nodes by address, or nil.
func buildWaits(answer protocol.RecoveryAnswer, surveys map[string]protocol.RecoveryAnswer) (waits []*kaldenv1.WaitingRanges) {
	for _, report := range answer.Reports {
		for _, wait := range report.Waits {
			waits = append(waits, &kaldenv1.WaitingRanges{
				Node: answer.Names[report.Address], AwaitedNode: answer.Names[wait.Awaited.Address],
				RangeCount: uint32(wait.RangeCount), Cause: causeNames[wait.Cause], IsFirstStart: isFirstStart(wait, surveys[report.Address].Replicas),
			})
		}
	}
	return waits
}

// countRangesWaitingWithMajority returns a lower bound of the ranges that are unavailable
// although most of their stores are live.
func countRangesWaitingWithMajority(waits []*kaldenv1.WaitingRanges) (rangeCount int) {
	for _, wait := range waits {
		if wait.Cause != causeNames[protocol.CauseNoMajority] {
			rangeCount = max(rangeCount, int(wait.RangeCount))
		}
	}
	return rangeCount
}

func countWaitingReplicas(cluster *kaldenv1.ClusterStatus) (count float64) {
	for _, wait := range cluster.WaitingRanges {
		count += float64(wait.RangeCount)
	}
	return count
}

// RecoverRanges runs one step of a recovery.
func (s *Service) RecoverRanges(ctx context.Context, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
	response, err := core.RunTask(ctx, s.core, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.RecoverRangesResponse, error) {
		return recovery.RunStep(s.core, task, deadline, request)
	})
	if err == nil && request.Step == kaldenv1.RecoverRangesRequest_PLAN {
		clusterID, loadErr := s.settings.LoadClusterID()
		response.ClusterId, err = string(clusterID), loadErr
	}
	if err != nil {
		return nil, convertRecoveryError(request.Step, err)
	}
	return response, nil
}

func convertRecoveryError(step kaldenv1.RecoverRangesRequest_Step, err error) error {
	if errors.Is(err, recovery.ErrRefused) || errors.Is(err, protocol.ErrAdminRefused) {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return status.Errorf(codes.Aborted, "step=%s has not finished, and may be repeated: %v", step, err)
}

// TrustDisks ends the waits that only reboots have caused.
func (s *Service) TrustDisks(ctx context.Context, _ *kaldenv1.TrustDisksRequest) (*kaldenv1.TrustDisksResponse, error) {
	return core.RunTask(ctx, s.core, func(task *eventloop.Task, _ time.Duration) (*kaldenv1.TrustDisksResponse, error) {
		nodes := recovery.TrustDisks(s.core, task)
		if !slices.ContainsFunc(nodes, func(node *kaldenv1.DiskTrust) bool { return node.Result != recovery.DiskNoAnswer }) {
			return nil, status.Errorf(codes.FailedPrecondition, "none of %d nodes has answered; start them, and repeat the call", len(nodes))
		}
		return &kaldenv1.TrustDisksResponse{Nodes: nodes}, nil
	})
}

// AcceptDataLoss starts the recovery of the ranges that wait for the named nodes.
func (s *Service) AcceptDataLoss(ctx context.Context, request *kaldenv1.AcceptDataLossRequest) (*kaldenv1.AcceptDataLossResponse, error) {
	names := request.Names
	if request.Name != "" {
		names = append([]string{request.Name}, names...)
	}
	return core.RunTask(ctx, s.core, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.AcceptDataLossResponse, error) {
		return s.EndWaits(task, deadline, names...)
	})
}

// EndWaits is AcceptDataLoss in a task. The ranges may lack entries, so they become incomplete.
func (s *Service) EndWaits(task *eventloop.Task, deadline time.Duration, names ...string) (*kaldenv1.AcceptDataLossResponse, error) {
	answer, hasMajority := s.queryWaits(task, deadline-s.core.Loop.Now())
	if !hasMajority {
		return nil, errNoHostMajority
	}
	waits, err := SelectAcceptedWaits(buildWaits(answer, nil), mapItems(names, func(name string) string { return cmp.Or(answer.Names[name], name) }))
	if err != nil {
		return nil, err
	}
	if _, err := recovery.RunStep(s.core, task, deadline, &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_START, LostNodes: names}); err != nil {
		return nil, convertRecoveryError(kaldenv1.RecoverRangesRequest_START, err)
	}
	return &kaldenv1.AcceptDataLossResponse{EndedWaits: waits}, nil
}

// SelectAcceptedWaits returns the waits that end without the data of the nodes with names. It fails if there is none, if one
// cannot end so, or as RequireAbsentNodes does.
func SelectAcceptedWaits(waits []*kaldenv1.WaitingRanges, names []string) ([]*kaldenv1.WaitingRanges, error) {
	accepted := filterItems(waits, func(wait *kaldenv1.WaitingRanges) bool {
		return wait.Cause != causeNames[protocol.CauseIncomplete] && slices.Contains(names, wait.AwaitedNode)
	})
	for _, wait := range accepted {
		// An operator who names two voters of a range expects it to lack its majority.
		isForOtherNode := func(other *kaldenv1.WaitingRanges) bool {
			return other.Node == wait.Node && other.Cause == wait.Cause && other.AwaitedNode != wait.AwaitedNode
		}
		switch {
		case wait.Cause == causeNames[protocol.CauseNoMajority] && !slices.ContainsFunc(accepted, isForOtherNode):
			return nil, cmp.Or(RequireAbsentNodes(waits, names), status.Errorf(codes.FailedPrecondition,
				"%d ranges on %s have no majority without name=%q: start their nodes, or run `kalden range recover`; nothing was changed", wait.RangeCount, wait.Node, wait.AwaitedNode))
		case wait.Cause == causeNames[protocol.CauseConflict]:
			return nil, status.Errorf(codes.FailedPrecondition, "%d ranges on %s conflict with name=%q, and clients have had answers of both histories: restore a backup; nothing was changed",
				wait.RangeCount, wait.Node, wait.AwaitedNode)
		}
	}
	if len(accepted) == 0 {
		return nil, status.Errorf(codes.FailedPrecondition, "no range waits for name=%.100q; nothing was changed; `kalden range recover` completes incomplete ranges", strings.Join(names, ", "))
	}
	return accepted, RequireAbsentNodes(waits, names)
}

// RequireAbsentNodes fails unless names has every absent node of waits. A recovery reads the other ranges, and would wait for them.
func RequireAbsentNodes(waits []*kaldenv1.WaitingRanges, names []string) error {
	missing := filterItems(listAbsentNodes(waits), func(name string) bool { return !slices.Contains(names, name) })
	if len(missing) == 0 {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "ranges also wait for %s: start each such node, or name it too; nothing was changed", strings.Join(missing, ", "))
}

func listAbsentNodes(waits []*kaldenv1.WaitingRanges) (names []string) {
	for _, wait := range waits {
		if wait.Cause == causeNames[protocol.CauseAbsentVoter] || wait.Cause == causeNames[protocol.CauseNoMajority] {
			names = append(names, wait.AwaitedNode)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
