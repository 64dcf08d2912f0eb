package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway"
	"github.com/kalden/kalden/internal/server/gateway/admin"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
)

// localCoordinator runs the steps of a recovery in this process, if no gateway of this release does.
type localCoordinator struct {
	clusterPath, configPath string
	// urls are those of the cluster file.
	urls []string
	// The other fields are set by the first step.
	settings *config.Gateway
	logic    *core.Core
	stop     func() error
}

func (c *localCoordinator) runStep(ctx context.Context, request *kaldenv1.RecoverRangesRequest) (response *kaldenv1.RecoverRangesResponse, err error) {
	if c.logic == nil {
		if c.settings, err = c.loadSettings(); err != nil {
			return nil, err
		}
		if c.logic, c.stop, err = gateway.StartCoordinator(c.settings); err != nil {
			return nil, err
		}
		fmt.Fprintf(standardError, "The gateways run an earlier release, so this process runs the recovery, with the keys of %s.\n", c.settings.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryStepTimeout)
	defer cancel()
	if response, err = admin.RunRecoveryStep(ctx, c.logic, c.settings, request); err != nil && request.Step == kaldenv1.RecoverRangesRequest_RELEASE {
		err = fmt.Errorf("%w\nThis process has used a copy of the keys of %s. If one is revoked, restart no gateway: repeat the command with --gateway-config and the config.json on that gateway's server",
			err, c.settings.Name)
	}
	return response, err
}

// loadSettings defaults to a gateway of the cluster file in the directory that has that file.
func (c *localCoordinator) loadSettings() (*config.Gateway, error) {
	if c.configPath == "" {
		layout := provision.Layout(filepath.Join(filepath.Dir(c.clusterPath), "..", ".."))
		paths, _ := filepath.Glob(filepath.Join(layout.GetGatewayDirectory("*"), "config.json")) // The error below covers a malformed pattern.
		for _, path := range paths {
			if settings, err := config.LoadGateway(path); err == nil && slices.Contains(c.urls, settings.GetURL()) {
				return settings, nil
			}
		}
		return nil, fmt.Errorf("%w: the gateways run an earlier release, which cannot check a recovery. Do not restart them: they hold the newest records. "+
			"Repeat the command on a gateway's server, with --gateway-config and its config.json", recovery.ErrRefused)
	}
	settings, err := config.LoadGateway(c.configPath)
	if err != nil {
		return nil, fmt.Errorf("--gateway-config=%s: %w", c.configPath, err)
	}
	cluster, err := config.LoadCluster(c.clusterPath)
	if err != nil {
		return nil, err
	}
	// A file that cannot be read has no CA in common with the other.
	gatewayKeyIDs, _ := config.ListAuthorityKeyIDs(settings.APITLS.CAFile)
	clusterKeyIDs, _ := config.ListAuthorityKeyIDs(cluster.CAFile)
	if !slices.Contains(c.urls, settings.GetURL()) && !slices.ContainsFunc(gatewayKeyIDs, func(keyID string) bool { return slices.Contains(clusterKeyIDs, keyID) }) {
		return nil, fmt.Errorf("--gateway-config=%s belongs to another cluster: %s has neither its url=%q nor its API CA", c.configPath, c.clusterPath, settings.GetURL())
	}
	return settings, nil
}

func (c *localCoordinator) stopCore() {
	if c.stop != nil {
		_ = c.stop() // The steps have reported any failure of the network.
	}
}
