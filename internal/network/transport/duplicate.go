package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/network/versions"
)

// A server that was replaced or moved while it was frozen or cut off still has a certificate for its address.
// Of two processes that claim an address, its peers keep the one that answers there, and tell the other to stop.

// duplicateHeader takes the place of a frame's length, and has no body. It refuses the process that has dialed.
const duplicateHeader = math.MaxUint32 - 1

// ErrDuplicateProcess ends Run if a peer has found another process at this one's advertised address.
var ErrDuplicateProcess = errors.New("another process already runs this node")

// processID is drawn for each TLSNetwork of a node.
type processID uint64

// probeProcessID marks a connection that only asks for the other end's ID. All others are odd.
const probeProcessID processID = 2

// exchangeProcessIDs follows exchangeHello.
func exchangeProcessIDs(stream io.ReadWriter, own processID) (peer processID, err error) {
	if err = binary.Write(stream, binary.BigEndian, own); err == nil {
		err = binary.Read(stream, binary.BigEndian, &peer)
	}
	if err != nil {
		return 0, fmt.Errorf("exchange process IDs: %w", err)
	}
	return peer, nil
}

// isContested reports whether another process than that of link is connected under the same address.
func (n *TLSNetwork) isContested(link *connection) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	remote := n.peers[link.identity]
	return remote != nil && remote.current != nil && remote.process != link.process
}

// probeProcess returns the ID and the latest wire version of the process that answers at address.
func probeProcess(ctx context.Context, address string, config *tls.Config, tracker *versions.Tracker) (processID, versions.Version, error) {
	socket, err := dialNode(ctx, address, config)
	if err != nil {
		return 0, 0, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	peerVersion, err := exchangeHello(socket, tracker)
	if err != nil {
		return 0, 0, err
	}
	owner, err := exchangeProcessIDs(socket, probeProcessID)
	return owner, peerVersion, err
}

// GetProcessID returns the value by which CheckAddress recognizes this process. It is not zero.
func (n *TLSNetwork) GetProcessID() uint64 { return uint64(n.process) }

// CheckAddress dials address, and fails unless the process with the ID expected answers there.
func (n *TLSNetwork) CheckAddress(ctx context.Context, address string, expected uint64) error {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout+n.options.Timing.Apply(handshakeTimeout))
	defer cancel()
	owner, _, err := probeProcess(ctx, address, n.tlsConfig, n.options.Version)
	if err == nil && uint64(owner) != expected {
		return ErrDuplicateProcess
	}
	return err
}

// refuseDuplicate dials the address that the inbound link claims. If another process answers there, it
// sends duplicateHeader and returns true. An address that does not answer proves nothing.
func (n *TLSNetwork) refuseDuplicate(link *connection) bool {
	ctx, cancel := context.WithTimeout(link.ctx, n.options.Timing.Apply(connectTimeout))
	defer cancel()
	if owner, _, err := probeProcess(ctx, link.identity, n.tlsConfig, n.options.Version); err != nil || owner == link.process {
		return false
	}
	n.refuseConnection(link, fmt.Errorf("%w at address=%q", ErrDuplicateProcess, link.identity))
	return true
}

// refuseConnection tells the process that has dialed link to stop.
func (n *TLSNetwork) refuseConnection(link *connection, cause error) {
	n.logWarning("refusing a connection", link.socket.RemoteAddr().String(), cause)
	link.socket.isBuffering = false
	_ = binary.Write(link.secured, binary.BigEndian, uint32(duplicateHeader)) // Otherwise the next dial is refused too.
	// Closing with unread input could discard the header.
	wait.Sleep(link.ctx, slowRedialInterval)
}

// closeOtherProcessesLocked closes the connections of remote that lead to another process than link does.
func (n *TLSNetwork) closeOtherProcessesLocked(remote *peer, link *connection) {
	if remote.process == link.process {
		return
	}
	remote.process = link.process
	for other, otherRemote := range n.connections {
		if otherRemote == remote {
			other.close()
		}
	}
	remote.current = nil
}
