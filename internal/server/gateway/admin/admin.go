// Package admin implements the Admin service: the status of the cluster, and commands on nodes and ranges.
package admin

import (
	"context"
	"errors"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// Roles holds the role that each method needs.
var Roles = map[string]config.Role{
	kaldenv1.Admin_GetStatus_FullMethodName:            authentication.AnyRole,
	kaldenv1.Admin_GetOverview_FullMethodName:          config.RoleMonitor,
	kaldenv1.Admin_LookUpRequest_FullMethodName:        config.RoleMonitor,
	kaldenv1.Admin_ListSlowRequests_FullMethodName:     config.RoleMonitor,
	kaldenv1.Admin_GetCallProfile_FullMethodName:       config.RoleMonitor,
	kaldenv1.Admin_ProbeFloor_FullMethodName:           config.RoleMonitor,
	kaldenv1.Admin_StepClock_FullMethodName:            config.RoleAdmin,
	kaldenv1.Admin_SetEvidenceTailCount_FullMethodName: config.RoleAdmin,
	kaldenv1.Admin_PreferRacks_FullMethodName:          config.RoleAdmin,
	kaldenv1.Admin_ListRanges_FullMethodName:           config.RoleAdmin,
	kaldenv1.Admin_GetRange_FullMethodName:             config.RoleAdmin,
	kaldenv1.Admin_SplitRange_FullMethodName:           config.RoleAdmin,
	kaldenv1.Admin_TransferLeader_FullMethodName:       config.RoleAdmin,
	kaldenv1.Admin_ListNodes_FullMethodName:            config.RoleAdmin,
	kaldenv1.Admin_ListGateways_FullMethodName:         config.RoleAdmin,
	kaldenv1.Admin_ListProcesses_FullMethodName:        config.RoleAdmin,
	kaldenv1.Admin_RemoveGateway_FullMethodName:        config.RoleAdmin,
	kaldenv1.Admin_DrainNodes_FullMethodName:           config.RoleAdmin,
	kaldenv1.Admin_DecommissionNodes_FullMethodName:    config.RoleAdmin,
	kaldenv1.Admin_TrustDisks_FullMethodName:           config.RoleAdmin,
	kaldenv1.Admin_AcceptDataLoss_FullMethodName:       config.RoleAdmin,
	kaldenv1.Admin_RecoverRanges_FullMethodName:        config.RoleAdmin,
	kaldenv1.Admin_UndrainNodes_FullMethodName:         config.RoleAdmin,
}

// API is what the Admin service needs from the API server.
type API interface {
	// ReadRequest is Ledger.GetRequest for any identity.
	ReadRequest(ctx context.Context, identity, requestKey string) (*kaldenv1.TransferResult, error)
	// ReadTransferStatistics counts the transfers that this gateway has answered.
	ReadTransferStatistics() ([]*kaldenv1.OutcomeStatistics, error)
	// CopyCallProfile returns the phases of those transfers, and of the statement pages.
	CopyCallProfile() *slowtrace.Histograms
	// ListIdentities returns the client identities that can post transfers, in order.
	ListIdentities() []string
}

// Service implements kaldenv1.AdminServer.
type Service struct {
	kaldenv1.UnimplementedAdminServer
	core     *core.Core
	settings *config.Gateway
	api      API
	floor    floorProber
	// checkReadiness is that of StartAnnouncements.
	checkReadiness func() error
	// startTime is that of placement.Gateway.
	startTime uint64
	// gatewayRank and peerTransferRate come from the answers to announcements.
	gatewayRank      atomic.Uint32
	peerTransferRate int

	// These fields hold the last answers of placement, and are used only on the loop.
	nodesByStore map[protocol.StoreID]placement.NodeStatus
	lastSummary  placement.Summary
	lists        placementLists

	// transferRates is used only on the loop.
	transferRates placement.TransferRates
}

// NewService returns the Admin service of the gateway that runs logic.
func NewService(logic *core.Core, settings *config.Gateway, api API) *Service {
	return &Service{core: logic, settings: settings, api: api, checkReadiness: func() error { return nil }}
}

// runAdminTask runs body on the loop. A refusal by placement or by a range is FailedPrecondition.
func runAdminTask[T any](ctx context.Context, s *Service, body func(client placement.Client) (T, error)) (T, error) {
	value, err := core.RunPlacementTask(ctx, s.core, body)
	if errors.Is(err, placement.ErrRefused) || errors.Is(err, protocol.ErrAdminRefused) {
		err = status.Error(codes.FailedPrecondition, err.Error())
	}
	return value, err
}

// loadNodes returns the registered nodes and remembers their names.
func (s *Service) loadNodes(client placement.Client) ([]placement.NodeStatus, error) {
	nodes, err := client.ListNodes()
	s.rememberNodes(nodes)
	return nodes, err
}

func (s *Service) rememberNodes(nodes []placement.NodeStatus) {
	if s.nodesByStore == nil {
		s.nodesByStore = make(map[protocol.StoreID]placement.NodeStatus)
	}
	for _, node := range nodes {
		s.nodesByStore[node.Store] = node
	}
}

// loadNodeNames tries to learn the names of the members of ranges that getNodeName lacks.
func (s *Service) loadNodeNames(client placement.Client, ranges ...protocol.RangeStatus) {
	for _, described := range ranges {
		for _, replica := range described.Descriptor.Replicas {
			if _, isKnown := s.nodesByStore[replica.Store]; !isKnown {
				_, _ = s.loadNodes(client.WithTimeout(core.OptionalCallTimeout)) // Addresses stand in for names.
				return
			}
		}
	}
}

// getNodeName returns the name of the node of location, or its address if no name is known.
func (s *Service) getNodeName(location protocol.Location) string {
	if node, isKnown := s.nodesByStore[location.Store]; isKnown {
		return node.Name
	}
	// The store may have been superseded before this gateway listed it.
	for _, node := range s.nodesByStore {
		if node.Address == location.Address {
			return node.Name
		}
	}
	return location.Address
}

// getLeaderName returns the name of the node that answered as the leader, or "".
func (s *Service) getLeaderName(described protocol.RangeStatus) string {
	if !described.IsLeader {
		return ""
	}
	leader, _ := described.Descriptor.FindReplica(described.Leader)
	return s.getNodeName(leader.Location)
}
