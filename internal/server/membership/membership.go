// Package membership makes a node or gateway a member of its cluster: it tells placement the version,
// certificates and settings of the process, and saves the cluster's version and seeds for the next start.
package membership

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/server/config"
)

// stateFile is the content of config.Process.StateFile. Losing it is harmless while a configured seed runs.
type stateFile struct {
	Version        int              `json:"version"`
	ClusterID      config.ClusterID `json:"cluster_id"`
	ClusterVersion versions.Version `json:"cluster_version"`
	Seeds          []string         `json:"seeds"`
}

// Member is the membership of one process. Only Version and RaiseGatewayGeneration are safe for concurrent use.
type Member struct {
	Version *versions.Tracker

	settings        *config.Process
	configuredSeeds []string
	saved           stateFile
	hasSaveFailed   bool
	// generations is nil without WatchGatewayGenerations.
	generations *gatewayGenerations
}

// Open adds the saved seeds to settings.Seeds. It fails if the saved cluster version needs a newer binary.
func Open(settings *config.Process) (*Member, error) {
	clusterID, err := settings.LoadClusterID()
	if err != nil {
		return nil, err
	}
	m := &Member{settings: settings, configuredSeeds: settings.Seeds}
	if err := config.ReadJSON(settings.StateFile, &m.saved); err != nil || m.saved.ClusterID != clusterID {
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("ignoring a state file that is unreadable or of another cluster", "path", settings.StateFile, "error", err)
		}
		m.saved = stateFile{Version: config.FormatVersion, ClusterID: clusterID}
	}
	m.Version, settings.Seeds = versions.NewTracker(m.saved.ClusterVersion), m.listSeeds()
	if err := m.Version.CheckBinary(); err != nil {
		return nil, fmt.Errorf("%s: %w", settings.StateFile, err)
	}
	return m, nil
}

// CheckRunningCluster fails if this binary cannot join the processes that run. It must precede every change of a file, so
// that the previous binary can start again. identity has the fields of transport.Options that name this process. isConverted
// means that this release has changed the files before. A saved version that Open has accepted can make it unnecessary to ask the seeds.
func (m *Member) CheckRunningCluster(ctx context.Context, clusterTLS *tls.Config, identity transport.Options, isConverted bool) error {
	if saved := m.saved.ClusterVersion; saved > placement.Format4Version || saved >= versions.Oldest && isConverted {
		return nil
	}
	// A seed of this release has passed the same check.
	seedVersion, err := transport.ProbeCluster(ctx, m.listSeeds(), clusterTLS, m.settings.GetTiming())
	if m.saved.ClusterVersion >= versions.Oldest && errors.Is(err, transport.ErrIncompatiblePeer) {
		return nil // Those seeds have missed the upgrade.
	}
	if err == nil && seedVersion == placement.Format4Version {
		err = m.checkPeerReleases(ctx, clusterTLS, identity)
	}
	if err != nil {
		return fmt.Errorf("cannot join the running cluster, and no file was changed: %w", err)
	}
	return nil
}

func (m *Member) listSeeds() []string {
	seeds := slices.Clone(m.saved.Seeds)
	for _, seed := range m.configuredSeeds {
		if !slices.Contains(seeds, seed) {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

// Run checks in with placement until ctx is done, and then returns nil. It fails once the cluster version
// needs a newer binary. sender is used on loop. describe runs on the caller's goroutine, and may read files.
func (m *Member) Run(ctx context.Context, loop eventloop.Loop, sender protocol.Sender, describe func() placement.Process) error {
	timing := m.settings.GetTiming()
	interval := timing.Apply(placement.CheckInInterval)
	timer, views := time.NewTimer(0), make(chan placement.ClusterView, 1)
	defer timer.Stop()
	for seeds := m.saved.Seeds; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
			process := describe()
			process.Name, process.Version = m.settings.Name, versions.Latest
			process.Seeds, process.HasFixedSeeds = m.listSeeds(), m.hasSaveFailed
			if !m.Version.IsActive(versions.ColocatedGateways) {
				process.Node = ""
			}
			loop.Post(func() {
				eventloop.Spawn(loop, func(task *eventloop.Task) {
					client := placement.Client{Loop: loop, Task: task, Sender: sender, Timing: timing, Deadline: loop.Now() + 2*interval}
					view, _ := client.CheckIn(process) // The next check-in is the retry.
					views <- view
				})
			})
			continue
		case view := <-views:
			timer.Reset(interval)
			m.Version.ObserveVersion(view.Version)
			if len(view.Seeds) > 0 {
				seeds = view.Seeds
			}
			if m.generations != nil {
				m.generations.raiseGenerations(view.GatewayGenerations)
			}
		case <-m.Version.GetRaiseSignal():
		}
		m.saveState(seeds)
		if err := m.Version.CheckBinary(); err != nil {
			return err
		}
	}
}

func (m *Member) saveState(seeds []string) {
	state := m.saved
	state.ClusterVersion, state.Seeds = m.Version.GetKnown(), seeds
	if state.ClusterVersion == m.saved.ClusterVersion && slices.Equal(seeds, m.saved.Seeds) {
		return
	}
	err := config.WriteJSON(m.settings.StateFile, state, config.PublicMode)
	if err == nil {
		m.saved = state
	} else if !m.hasSaveFailed {
		slog.Warn("cannot save the cluster's seeds, so the next start depends on the configured ones", "error", err)
	}
	m.hasSaveFailed = err != nil
}
