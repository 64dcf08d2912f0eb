package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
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

// WireVersion covers the framing and the contents of all frames.
const WireVersion = 2

const (
	// After the TLS handshake each side sends helloMagic and its wire version as 2 bytes.
	helloMagic = "kalden"
	// handshakeTimeout is before scaling.
	handshakeTimeout = 5 * time.Second
)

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
	link.identity = identity
	return exchangeHello(link.secured)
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

func exchangeHello(stream io.ReadWriter) error {
	hello := binary.BigEndian.AppendUint16([]byte(helloMagic), WireVersion)
	if _, err := stream.Write(hello); err != nil {
		return fmt.Errorf("send wire version: %w", err)
	}
	if _, err := io.ReadFull(stream, hello); err != nil {
		return fmt.Errorf("receive wire version: %w", err)
	}
	version := binary.BigEndian.Uint16(hello[len(helloMagic):])
	switch {
	case string(hello[:len(helloMagic)]) != helloMagic:
		return fmt.Errorf("peer sent hello=%q, which is not the node protocol", hello)
	case version > WireVersion:
		return fmt.Errorf("peer has wire version=%d, newer than version=%d of this binary: upgrade this process", version, WireVersion)
	case version < WireVersion:
		return fmt.Errorf("peer has wire version=%d, older than version=%d of this binary: upgrade the peer", version, WireVersion)
	}
	return nil
}
