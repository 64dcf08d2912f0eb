package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// gatewayProbeTimeout limits the lookup of a gateway's addresses together with the connections to them.
	gatewayProbeTimeout     = 5 * time.Second
	gatewayProbeWorkerCount = 64
)

// checkOldClusterStopped fails unless the old gateways are known, and all are stopped. It sends no data.
func (s *source) checkOldClusterStopped(ctx context.Context, options *Options) error {
	if options.AssumesStopped {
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
	err := probes.Wait()
	if err == nil && s.oldCluster == nil && (len(gatewayURLs) == 0 || !s.report.IsManifestAttested) {
		err = errors.New("the manifest has no attested gateway_urls, and --root-key is not in that cluster's directory")
	}
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("the old cluster may still post transfers that the restored ledger would lack: %w; "+
			"stop that cluster or, once you know that it is stopped or that no client can reach it again, add --assume-stopped", err)
	}
	return ctx.Err()
}

// probeGateway succeeds only if every address of gatewayURL refuses the connection. A gateway that this machine cannot reach may
// serve its clients, and so may one behind a load balancer that closes the connection.
func probeGateway(ctx context.Context, gatewayURL string) error {
	parsed, err := url.Parse(gatewayURL)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, gatewayProbeTimeout)
	defer cancel()
	hosts, err := net.DefaultResolver.LookupHost(ctx, parsed.Hostname())
	for index := 0; index < len(hosts) && err == nil; index++ {
		switch connection, dialErr := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(hosts[index], cmp.Or(parsed.Port(), "443"))); {
		case dialErr == nil:
			return errors.Join(fmt.Errorf("its gateway at url=%q answers or may be paused: the address accepts connections", gatewayURL), connection.Close())
		case !errors.Is(dialErr, syscall.ECONNREFUSED):
			err = dialErr
		}
	}
	if err != nil {
		return fmt.Errorf("its gateway at url=%q is unreachable, and may be running: %w", gatewayURL, err)
	}
	return nil
}
