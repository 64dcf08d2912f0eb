package instrument

import (
	"context"
	"log/slog"

	"github.com/kalden/kalden/internal/network/relay"
)

// ImpairRelay makes the relays of this process delay connections by racks, and follow the State in path until ctx is done.
// path may be empty. It needs Linux.
func ImpairRelay(ctx context.Context, path string, racks *RackDelay) error {
	applyState := func(state *State) error {
		selector := &linkSelector{state: state, sources: sourceFinder{listProcesses: state.listProcesses}}
		return relay.SetImpairments(func(connection relay.Connection) (sent, received relay.Impairment) {
			sent, received = selector.selectImpairments(connection)
			delay, err := racks.findDelay(connection)
			if err != nil {
				slog.Error("cannot identify the racks of a connection", "error", err)
			}
			sent.Delay, received.Delay = sent.Delay+delay, received.Delay+delay
			return sent, received
		})
	}
	if err := applyState(new(State)); err != nil || path == "" {
		return err
	}
	watchState(ctx, path, applyState)
	return nil
}

func (s *State) listProcesses() (map[int]string, error) {
	names := make(map[int]string)
	for name, pid := range s.PIDs {
		names[pid] = name
	}
	return names, nil
}

type linkSelector struct {
	state   *State
	sources sourceFinder
}

func (s *linkSelector) selectImpairments(connection relay.Connection) (sent, received relay.Impairment) {
	if len(s.state.Links) == 0 {
		return sent, received
	}
	source, err := s.sources.findSource(connection)
	if err != nil {
		slog.Error("cannot identify the source of a connection", "error", err)
	}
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
