package instrument

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kalden/kalden/internal/network/relay"
)

// ImpairRelay makes the relays of this process follow the State in path, until ctx is done. It needs Linux.
func ImpairRelay(ctx context.Context, path string) {
	watchState(ctx, path, func(state *State) error { return relay.SetImpairments((&linkSelector{state: state}).selectImpairments) })
}

type linkSelector struct {
	state *State
	// sources has, as of readTime, the process that owns each connection, by its local port and remote address.
	sources  map[string]string
	readTime time.Time
}

func (s *linkSelector) selectImpairments(connection relay.Connection) (sent, received relay.Impairment) {
	if len(s.state.Links) == 0 {
		return sent, received
	}
	if connection.OpenTime.After(s.readTime) {
		if err := s.readSources(); err != nil {
			slog.Error("cannot identify the source of a connection", "error", err)
		}
	}
	source := s.sources[fmt.Sprint(connection.SourcePort, " ", connection.ListenAddress)]
	target := s.state.Addresses[connection.ListenAddress]
	for _, fault := range s.state.Links {
		switch {
		case !fault.MaxOpenTime.IsZero() && connection.OpenTime.After(fault.MaxOpenTime):
		case fault.From == source && fault.To == target:
			sent = fault.Impairment
		case fault.From == target && fault.To == source:
			received = fault.Impairment
		}
	}
	return sent, received
}

// readSources asks the kernel, because TLS hides the certificate of a connection's source.
func (s *linkSelector) readSources() error {
	s.sources, s.readTime = map[string]string{}, time.Now()
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	owners := map[string]string{}
	for name, pid := range s.state.PIDs {
		// A process that has exited has no connections.
		if process, err := files.Proc(pid); err == nil {
			targets, _ := process.FileDescriptorTargets()
			for _, target := range targets {
				owners[target] = name
			}
		}
	}
	sockets, err := files.NetTCP() //nolint:staticcheck // Netlink is faster, but this runs only when a fault or a connection begins.
	for _, socket := range sockets {
		if name := owners[fmt.Sprintf("socket:[%d]", socket.Inode)]; name != "" {
			s.sources[fmt.Sprintf("%d %s:%d", socket.LocalPort, socket.RemAddr, socket.RemPort)] = name
		}
	}
	return err
}
