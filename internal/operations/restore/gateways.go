package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// gatewayProbeTimeout limits the lookup of a gateway's addresses together with the connections to them.
	gatewayProbeTimeout     = 5 * time.Second
	gatewayProbeWorkerCount = 64
)

// checkOldClusterStopped requires the operator's statement, because a firewall can make a running cluster look stopped.
// It also fails if a known gateway contradicts that statement. It sends no data.
func (s *source) checkOldClusterStopped(ctx context.Context, options *Options) error {
	const danger = "the old cluster may still post transfers that the restored ledger would lack"
	if !options.AssumesStopped {
		return errors.New(danger + ", and no restore can rule that out: once that cluster is stopped, or no client can reach it again, add --assume-stopped")
	} else if options.SkipsGatewayCheck {
		return nil
	}
	gatewayURLs := s.manifest.GatewayURLs
	if s.oldCluster != nil {
		gatewayURLs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(gatewayURLs, s.oldCluster.GatewayURLs))))
	}
	var probes errgroup.Group
	probes.SetLimit(gatewayProbeWorkerCount)
	for _, gatewayURL := range gatewayURLs {
		probes.Go(func() error { return probeGateway(ctx, gatewayURL) })
	}
	if err := probes.Wait(); err != nil && ctx.Err() == nil {
		return fmt.Errorf("%s: %w; stop that gateway or, if only a load balancer or another service has that address, add --skip-gateway-check", danger, err)
	}
	return ctx.Err()
}

// probeGateway fails if an address of gatewayURL accepts a connection. A failed lookup or connection shows nothing.
func probeGateway(ctx context.Context, gatewayURL string) error {
	parsed, err := url.Parse(gatewayURL)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, gatewayProbeTimeout)
	defer cancel()
	if connection, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "443"))); err == nil {
		return errors.Join(fmt.Errorf("its gateway at url=%q answers or may be paused: the address accepts connections", gatewayURL), connection.Close())
	}
	return nil
}
