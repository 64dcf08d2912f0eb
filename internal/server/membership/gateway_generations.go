package membership

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"sync"

	"github.com/kalden/kalden/internal/server/config"
)

// generationsFileName is beside the state file, which an earlier release would ignore if it had a further field.
const generationsFileName = "gateway-generations.json"

type generationsFile struct {
	Version     int               `json:"version"`
	ClusterID   config.ClusterID  `json:"cluster_id"`
	Generations map[string]uint64 `json:"generations"`
}

// gatewayGenerations holds the highest server generation that placement or a connection has shown for each gateway.
// It is saved, because a restarted node serves before placement answers.
type gatewayGenerations struct {
	mutex    sync.Mutex
	path     string
	file     generationsFile
	onChange func(map[string]uint64)
	// isUnsaved is set while the file lacks a change.
	isUnsaved bool
}

// WatchGatewayGenerations calls onChange with the saved generations, and whenever one rises. It must precede Run and RaiseGatewayGeneration.
func (m *Member) WatchGatewayGenerations(onChange func(generations map[string]uint64)) {
	g := &gatewayGenerations{path: filepath.Join(filepath.Dir(m.settings.StateFile), generationsFileName), onChange: onChange}
	if err := config.ReadJSON(g.path, &g.file); err != nil || g.file.ClusterID != m.saved.ClusterID || g.file.Generations == nil {
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("ignoring a file that is unreadable or of another cluster", "path", g.path, "error", err)
		}
		g.file = generationsFile{Version: config.FormatVersion, ClusterID: m.saved.ClusterID, Generations: make(map[string]uint64)}
	}
	m.generations = g
	onChange(maps.Clone(g.file.Generations))
}

// RaiseGatewayGeneration records that the gateway of name has connected with generation. It is safe for concurrent use.
func (m *Member) RaiseGatewayGeneration(name string, generation uint64) {
	m.generations.raiseGenerations(map[string]uint64{name: generation})
}

func (g *gatewayGenerations) raiseGenerations(reported map[string]uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	hasRisen := false
	for name, generation := range reported {
		if generation > g.file.Generations[name] {
			g.file.Generations[name], hasRisen = generation, true
		}
	}
	if hasRisen {
		g.onChange(maps.Clone(g.file.Generations))
	}
	if !hasRisen && !g.isUnsaved {
		return
	}
	err := config.WriteJSON(g.path, g.file, config.PublicMode)
	if g.isUnsaved = err != nil; g.isUnsaved && hasRisen {
		slog.Warn("cannot save the generations of gateways, so after a restart a replaced one is accepted until placement answers", "error", err)
	}
}
