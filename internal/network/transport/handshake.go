package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"slices"
	"time"
)

// The organizational unit of a certificate of the cluster CA gives the role of its process. The
// common name of a node is its advertised address.
const (
	NodeUnit    = "node"
	GatewayUnit = "gateway"
)

// handshakeTimeout is before scaling.
const handshakeTimeout = 5 * time.Second

func newTLSConfig(base *tls.Config) *tls.Config {
	config := base.Clone()
	config.MinVersion = tls.VersionTLS13
	config.ClientAuth = tls.RequireAndVerifyClientCert
	if config.RootCAs == nil {
		// A nil pool would make crypto/tls trust the system's CAs.
		config.RootCAs = x509.NewCertPool()
	}
	config.ClientCAs = config.RootCAs
	config.SessionTicketsDisabled = true
	config.DynamicRecordSizingDisabled = true
	return config
}

// performHandshake secures link and sets its identity. dialedAddress is empty if link is inbound.
func (n *TLSNetwork) performHandshake(link *connection, dialedAddress string) error {
	timeout := n.options.Timing.Apply(handshakeTimeout)
	ctx, cancel := context.WithTimeout(link.ctx, timeout)
	defer cancel()
	defer context.AfterFunc(ctx, link.close)()

	if link.isOutbound {
		host, _, err := net.SplitHostPort(dialedAddress)
		if err != nil {
			return fmt.Errorf("parse address: %w", err)
		}
		config := n.tlsConfig.Clone()
		config.ServerName = host
		link.secured = tls.Client(link.socket, config)
	} else if n.serveProbe != nil {
		link.secured = tls.Server(link.socket, addProbeProtocol(n.tlsConfig))
	} else {
		link.secured = tls.Server(link.socket, n.tlsConfig)
	}
	if err := link.secured.HandshakeContext(ctx); err != nil {
		return fmt.Errorf("TLS handshake with timeout=%s: %w", timeout, err)
	}
	identity, err := getIdentity(link.secured.ConnectionState().PeerCertificates[0])
	if err != nil {
		return err
	}
	if link.isOutbound && identity != dialedAddress {
		return fmt.Errorf("certificate belongs to %q, expected the node with advertised address %q", identity, dialedAddress)
	}
	if link.identity = identity; link.isProbe() {
		return nil
	}
	if link.peerVersion, err = exchangeHello(link.secured, n.options.Version); err != nil {
		return err
	}
	link.process, err = exchangeProcessIDs(link.secured, n.process)
	return err
}

// getIdentity returns the address of a node, or GatewayPrefix and the name of a gateway.
func getIdentity(certificate *x509.Certificate) (string, error) {
	commonName, units := certificate.Subject.CommonName, certificate.Subject.OrganizationalUnit
	switch {
	case slices.Equal(units, []string{NodeUnit}) && commonName != "" && IsNode(commonName):
		return commonName, nil
	case slices.Equal(units, []string{GatewayUnit}):
		return GatewayPrefix + commonName, nil
	default:
		return "", fmt.Errorf("certificate with CN=%q OU=%q identifies neither a node nor a gateway", commonName, units)
	}
}
