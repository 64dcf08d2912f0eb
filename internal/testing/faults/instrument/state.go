// Package instrument gives real processes the link, disk and clock faults that would otherwise need
// privileges. The injector writes a State to a file, which the relay and each node poll.
package instrument

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/network/relay"
)

const pollInterval = 10 * time.Millisecond

// State holds the current faults. Processes are identified by name.
type State struct {
	Nodes map[string]NodeFaults `json:"nodes,omitempty"`
	Links []LinkFault           `json:"links,omitempty"`
	// PIDs and Addresses let the relay name the source and the target of a connection.
	PIDs      map[string]int    `json:"pids,omitempty"`
	Addresses map[string]string `json:"addresses,omitempty"`
}

// NodeFaults are the faults of one node's system calls.
type NodeFaults struct {
	ClockOffset time.Duration `json:"clock_offset,omitempty"`
	SyncDelay   time.Duration `json:"sync_delay,omitempty"`
	// IsRowSyncHung blocks the syncs of sstables, but not those of the log.
	IsRowSyncHung bool `json:"is_row_sync_hung,omitempty"`
}

// LinkFault impairs what From sends to To.
type LinkFault struct {
	From string `json:"from"`
	To   string `json:"to"`
	relay.Impairment
	// MaxOpenTime, if set, spares the connections that open later.
	MaxOpenTime time.Time `json:"max_open_time,omitzero"`
}

// watchState calls apply with the State in path now, and from a goroutine at each change until ctx
// is done. A missing file has no faults.
func watchState(ctx context.Context, path string, apply func(*State) error) {
	var previous []byte
	loadState := func() {
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) || err == nil && bytes.Equal(content, previous) {
			return
		}
		var state State
		if previous = content; err == nil {
			err = json.Unmarshal(content, &state)
		}
		if err == nil {
			err = apply(&state)
		}
		if err != nil {
			slog.Error("cannot apply the faults", "path", path, "error", err)
		}
	}
	loadState()
	go func() {
		for wait.Sleep(ctx, pollInterval); ctx.Err() == nil; wait.Sleep(ctx, pollInterval) {
			loadState()
		}
	}()
}
