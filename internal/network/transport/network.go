// Package transport carries frames between processes over mutual TLS.
package transport

import "strings"

// Network sends frames to peers. A node's peer name is its advertised host:port. A gateway accepts
// no connections: its peer name is GatewayPrefix followed by text unique to its connection, and
// frames reach it only over that connection.
type Network interface {
	// Send takes ownership of frame and never blocks. Frames can be lost, and users must also
	// tolerate duplication and reordering. A frame for the process's own name is delivered locally.
	Send(peer string, frame []byte)
}

// Handler receives network events on the process's event loop.
type Handler interface {
	// HandleFrame takes ownership of frame, which is not empty.
	HandleFrame(peer string, frame []byte)
	// HandleDisconnect reports that the connection to peer has closed or could not be opened.
	// Frames sent before may have been lost.
	HandleDisconnect(peer string)
}

// GatewayPrefix starts the peer name of every gateway.
const GatewayPrefix = "gateway/"

// IsNode reports whether peer authenticated as a node.
func IsNode(peer string) bool { return !strings.HasPrefix(peer, GatewayPrefix) }
