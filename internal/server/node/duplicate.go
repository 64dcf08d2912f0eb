package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"

	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/server/config"
)

// A supervisor restarts the original of a moved node again and again. While the moved one restarts, nothing answers
// at their address, and the original would rejoin as an empty store and take the name. It therefore remembers the other
// process. A node that has seen none needs no proof, because not every network lets a host reach its own address.

func getDuplicateMarkerFile(settings *config.Node) string {
	return filepath.Join(settings.AnchorDirectory, settings.Name+".duplicate")
}

// recordDuplicate writes the marker if cause is transport.ErrDuplicateProcess, and returns cause.
func recordDuplicate(settings *config.Node, cause error) error {
	if !errors.Is(cause, transport.ErrDuplicateProcess) {
		return cause
	}
	return errors.Join(cause, createWritableDirectory(settings.AnchorDirectory), durable.WriteFile(getDuplicateMarkerFile(settings), nil, config.PublicMode))
}

// checkDuplicateMarker fails if there is a marker, unless the address now leads to this server. It then removes the marker.
func checkDuplicateMarker(ctx context.Context, settings *config.Node) error {
	path := getDuplicateMarkerFile(settings)
	if info, _ := os.Stat(path); info == nil {
		return nil
	}
	if err := checkOwnAddress(ctx, settings); err != nil {
		return fmt.Errorf("another process has run this node, and address=%q does not lead to this server; delete %s if it does for the other nodes: %w", settings.Address, path, err)
	}
	return durable.Remove(path)
}

// checkOwnAddress fails unless a nonce that it sends to the advertised address arrives at the listen address.
func checkOwnAddress(ctx context.Context, settings *config.Node) error {
	ctx, cancel := context.WithTimeout(ctx, settings.GetTiming().Apply(duplicateProbeTimeout))
	defer cancel()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.ListenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	deadline, _ := ctx.Deadline()
	sender, err := new(net.Dialer).DialContext(ctx, "tcp", settings.Address)
	if err != nil {
		return err
	}
	defer sender.Close()
	nonce := rand.Text()
	_, err = io.WriteString(sender, nonce)
	if err := errors.Join(err, listener.(*net.TCPListener).SetDeadline(deadline)); err != nil {
		return err
	}
	// Peers connect too. A failed read only leaves received different from nonce.
	for received := make([]byte, len(nonce)); string(received) != nonce; {
		socket, err := listener.Accept()
		if err != nil {
			return err
		}
		_ = socket.SetDeadline(deadline)
		_, _ = io.ReadFull(socket, received)
		_ = socket.Close()
	}
	return nil
}
