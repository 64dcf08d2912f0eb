package devcluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/server/monitoring"
)

const (
	// readyTimeout covers the replay of full Raft logs on a slow machine.
	readyTimeout  = 2 * time.Minute
	probeTimeout  = 2 * time.Second
	probeInterval = 50 * time.Millisecond
	logTailLength = 20
)

// WaitUntilReady waits until every range is available and every running gateway accepts transfers.
// It fails at once if a process exits meanwhile.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	return c.waitForStatus(ctx, isAvailable)
}

// WaitUntilHealthy is WaitUntilReady, and also waits until every node is live, every range has
// all its replicas, and the search index, whose start splits a range, exists.
func (c *Cluster) WaitUntilHealthy(ctx context.Context) error {
	return c.waitForStatus(ctx, func(s *kaldenv1.ClusterStatus) bool {
		return isAvailable(s) && int(s.LiveNodeCount) >= len(c.Nodes) && s.UnderReplicatedRangeCount == 0 && s.IndexLagMs != 0
	})
}

func isAvailable(s *kaldenv1.ClusterStatus) bool {
	return !s.IsPartial && s.RangeCount > 0 && s.UnavailableRangeCount == 0 &&
		s.Oracle.GetLeader() != "" && s.EvidenceTail.GetLeader() != ""
}

func (c *Cluster) waitForStatus(ctx context.Context, isReady func(*kaldenv1.ClusterStatus) bool) error {
	file, err := c.describeCluster()
	if err != nil {
		return err
	}
	running := slices.Concat(c.relays, c.backups)
	var gatewayURLs []string
	for _, process := range c.ListProcesses() {
		if process.isExpectedToRun() {
			running = append(running, process)
			if process.DataDirectory == "" {
				gatewayURLs = append(gatewayURLs, "https://"+process.Address)
			}
		}
	}
	cluster, err := client.New(client.Options{URLs: gatewayURLs, CAFile: file.CAFile, Token: file.Token})
	if err != nil {
		return err
	}
	defer cluster.Close()

	err = wait.PollUntilSuccess(ctx, probeInterval, readyTimeout+c.GetTimeout(5*time.Second), func() error {
		for _, process := range running {
			if !process.IsRunning() {
				return backoff.Permanent(fmt.Errorf("%s exited; %s ends with:\n%s", process.Name, process.LogFile, process.ReadLogTail(logTailLength)))
			}
		}
		ctx, cancel := context.WithTimeout(ctx, c.GetTimeout(probeTimeout))
		defer cancel()
		for _, url := range gatewayURLs {
			if err := monitoring.CheckGatewayReadiness(ctx, file.CAFile, url); err != nil {
				return err
			}
		}
		clusterStatus, err := cluster.Admin.GetStatus(ctx, &kaldenv1.GetStatusRequest{})
		switch code := status.Code(err); {
		case code == codes.Unauthenticated || code == codes.PermissionDenied:
			err = backoff.Permanent(err)
		case err == nil && !isReady(clusterStatus):
			err = fmt.Errorf("status is {%v}", clusterStatus)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("cluster in directory=%q is not ready: %w", c.layout, err)
	}
	return nil
}
