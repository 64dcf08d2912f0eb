package restore

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/internal/operations/backupformat"
)

const (
	// gatewayProbeTimeout limits the connection to a gateway, and then its TLS handshake.
	gatewayProbeTimeout     = 5 * time.Second
	gatewayProbeWorkerCount = 64
)

// checkGatewaysStopped fails if one of the gateways may be running. It sends no request and no credential.
func checkGatewaysStopped(ctx context.Context, gateways backupformat.Gateways) error {
	var authorities *x509.CertPool
	if gateways.Authorities != "" {
		authorities = x509.NewCertPool()
		authorities.AppendCertsFromPEM([]byte(gateways.Authorities))
	}
	var probes errgroup.Group
	probes.SetLimit(gatewayProbeWorkerCount)
	for _, gatewayURL := range gateways.URLs {
		probes.Go(func() error { return probeGateway(ctx, gatewayURL, authorities) })
	}
	if err := probes.Wait(); err != nil {
		return fmt.Errorf("the old cluster may still post transfers that the restored ledger would lack: %w; "+
			"stop that cluster or, if it is stopped and a proxy has answered, add --assume-stopped", err)
	}
	return ctx.Err()
}

// probeGateway succeeds if gatewayURL is unreachable, as after the loss of its data centre, or belongs to another server.
func probeGateway(ctx context.Context, gatewayURL string, authorities *x509.CertPool) error {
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
	err = tls.Client(connection, &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: authorities, ServerName: parsed.Hostname()}).HandshakeContext(ctx)
	// A gateway with an expired certificate still serves its open connections.
	switch invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err); {
	case err == nil, isInvalid && invalid.Reason == x509.Expired:
		return fmt.Errorf("its gateway at url=%q answers", gatewayURL)
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("its gateway at url=%q accepts connections, but may be paused: no handshake within timeout=%s", gatewayURL, gatewayProbeTimeout)
	}
	return nil
}
