package gateway

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/config"
)

// optionalCallTimeout bounds a call to placement without which a command still works.
const optionalCallTimeout = time.Second

var adminRoles = map[string]config.Role{
	kaldenv1.Admin_GetStatus_FullMethodName:         anyRole,
	kaldenv1.Admin_GetOverview_FullMethodName:       config.RoleMonitor,
	kaldenv1.Admin_LookUpRequest_FullMethodName:     config.RoleMonitor,
	kaldenv1.Admin_ListRanges_FullMethodName:        config.RoleAdmin,
	kaldenv1.Admin_GetRange_FullMethodName:          config.RoleAdmin,
	kaldenv1.Admin_SplitRange_FullMethodName:        config.RoleAdmin,
	kaldenv1.Admin_TransferLeader_FullMethodName:    config.RoleAdmin,
	kaldenv1.Admin_ListNodes_FullMethodName:         config.RoleAdmin,
	kaldenv1.Admin_DrainNodes_FullMethodName:        config.RoleAdmin,
	kaldenv1.Admin_DecommissionNodes_FullMethodName: config.RoleAdmin,
	kaldenv1.Admin_UndrainNodes_FullMethodName:      config.RoleAdmin,
}

type adminService struct {
	kaldenv1.UnimplementedAdminServer
	*server

	// These fields hold the last answers of placement, and are used only on the loop.
	nodesByStore map[protocol.StoreID]placement.NodeStatus
	lastSummary  placement.Summary
}

// runAdminTask runs body on the loop. A refusal by placement or by a range is FailedPrecondition.
func runAdminTask[T any](ctx context.Context, s *adminService, body func(client placement.Client) (T, error)) (T, error) {
	value, err := runTask(ctx, s.server, func(task *eventloop.Task, deadline time.Duration) (T, error) {
		return body(placement.Client{Loop: s.loop, Task: task, Sender: s.core.Router, Timing: s.settings.GetTiming(), Deadline: deadline})
	})
	if errors.Is(err, placement.ErrRefused) || errors.Is(err, protocol.ErrAdminRefused) {
		err = status.Error(codes.FailedPrecondition, err.Error())
	}
	return value, err
}

// runConcurrently calls body for each index in [0, count) in a task of its own, and waits for all.
func runConcurrently(client placement.Client, count int, body func(client placement.Client, index int)) {
	client.Task.Wait(func(done func()) {
		remainingCount := count + 1
		finish := func() {
			if remainingCount--; remainingCount == 0 {
				done()
			}
		}
		for index := range count {
			eventloop.Spawn(client.Loop, func(task *eventloop.Task) {
				child := client
				child.Task = task
				body(child, index)
				finish()
			})
		}
		finish()
	})
}

// loadNodes returns the registered nodes and remembers their names.
func (s *adminService) loadNodes(client placement.Client) ([]placement.NodeStatus, error) {
	nodes, err := client.ListNodes()
	if s.nodesByStore == nil {
		s.nodesByStore = make(map[protocol.StoreID]placement.NodeStatus)
	}
	for _, node := range nodes {
		s.nodesByStore[node.Store] = node
	}
	return nodes, err
}

// loadNodeNames tries to learn the names of the members of ranges that getNodeName lacks.
func (s *adminService) loadNodeNames(client placement.Client, ranges ...protocol.RangeStatus) {
	for _, described := range ranges {
		for _, replica := range described.Descriptor.Replicas {
			if _, isKnown := s.nodesByStore[replica.Store]; !isKnown {
				_, _ = s.loadNodes(client.WithTimeout(optionalCallTimeout)) // Addresses stand in for names.
				return
			}
		}
	}
}

// getNodeName returns the name of the node of location, or its address if no name is known.
func (s *adminService) getNodeName(location protocol.Location) string {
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
func (s *adminService) getLeaderName(described protocol.RangeStatus) string {
	if !described.IsLeader {
		return ""
	}
	leader, _ := described.Descriptor.FindReplica(described.Leader)
	return s.getNodeName(leader.Location)
}
