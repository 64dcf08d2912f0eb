package restore

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// gatewayProbeTimeout limits the connection to a gateway, and then its TLS handshake.
	gatewayProbeTimeout     = 5 * time.Second
	gatewayProbeWorkerCount = 64
)

// checkGatewaysStopped fails if one of the gateways may be running. It sends no request and no credential.
func checkGatewaysStopped(ctx context.Context, gatewayURLs []string) error {
	var probes errgroup.Group
	probes.SetLimit(gatewayProbeWorkerCount)
	for _, gatewayURL := range gatewayURLs {
		probes.Go(func() error { return probeGateway(ctx, gatewayURL) })
	}
	if err := probes.Wait(); err != nil {
		return fmt.Errorf("the old cluster may still post transfers that the restored ledger would lack: %w; "+
			"stop that cluster or, if it is stopped and another server has answered, add --assume-stopped", err)
	}
	return ctx.Err()
}

// probeGateway succeeds if gatewayURL is unreachable, as after the loss of its data centre, or has no TLS server.
// Any certificate may be that of a gateway, because it may have expired or its CA may have been rotated since the last round.
func probeGateway(ctx context.Context, gatewayURL string) error {
	parsed, err := url.Parse(gatewayURL)
	if err != nil {
		return err
	}
	dialer := net.Dialer{Timeout: gatewayProbeTimeout}
	connection, dialErr := dialer.DialContext(ctx, "tcp", net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "443")))
	if dialErr != nil {
		return ctx.Err()
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, gatewayProbeTimeout)
	defer cancel()
	err = tls.Client(connection, &tls.Config{MinVersion: tls.VersionTLS12, ServerName: parsed.Hostname()}).HandshakeContext(ctx)
	switch _, isOtherProtocol := errors.AsType[tls.RecordHeaderError](err); {
	case isOtherProtocol, errors.Is(err, io.EOF), errors.Is(err, syscall.ECONNRESET), errors.Is(err, syscall.EPIPE):
		return nil
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("its gateway at url=%q accepts connections, but may be paused: no handshake within timeout=%s", gatewayURL, gatewayProbeTimeout)
	}
	return fmt.Errorf("its gateway at url=%q answers", gatewayURL)
}
