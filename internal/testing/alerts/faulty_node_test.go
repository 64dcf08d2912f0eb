//go:build promtool

package alerts

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/node"
)

const (
	faultyNodeCommand = "faulty-node"
	faultsFile        = "faults.json"
	diskBytes         = 1e12
)

// nodeFaults are the conditions that only root can cause on a host. For them the test binary runs
// the production node, with a substitute for the system call.
type nodeFaults struct {
	ClockOffset, SyncDelay time.Duration
	// DiskBytesPerSecond adds to UsedDiskBytes from the start of the process.
	UsedDiskBytes, DiskBytesPerSecond float64
}

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == faultyNodeCommand {
		log.Fatal(runFaultyNode(os.Args[2]))
	}
	devclustertest.RunTests(m)
}

type offsetLoop struct {
	eventloop.Loop
	faults *atomic.Pointer[nodeFaults]
}

func (l offsetLoop) GetWallTime() time.Time {
	return l.Loop.GetWallTime().Add(l.faults.Load().ClockOffset)
}

// runFaultyNode runs the node of directory, and polls its faultsFile.
func runFaultyNode(directory string) error {
	settings, err := config.LoadNode(provision.GetConfigFile(directory))
	if err != nil {
		return err
	}
	settings.AnchorDirectory = directory
	var faults atomic.Pointer[nodeFaults]
	loadFaults := func() {
		var loaded nodeFaults
		content, err := os.ReadFile(filepath.Join(directory, faultsFile))
		if err == nil {
			err = json.Unmarshal(content, &loaded)
		}
		if err != nil {
			log.Fatal(err)
		}
		faults.Store(&loaded)
	}
	loadFaults()
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			loadFaults()
		}
	}()
	startTime := time.Now()
	return node.Run(context.Background(), settings, func(options *node.Options) {
		options.Loop = offsetLoop{options.Loop, &faults}
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				time.Sleep(faults.Load().SyncDelay)
			}
			return nil
		}))
		options.GetDiskUsage = func() (uint64, uint64, error) {
			current := faults.Load()
			return uint64(diskBytes - current.UsedDiskBytes - current.DiskBytesPerSecond*time.Since(startTime).Seconds()), diskBytes, nil
		}
	})
}

// setFaults changes the faults of a node that restartWithFaults has started.
func (f *fixture) setFaults(target *devcluster.Process, faults nodeFaults) {
	require.NoError(f.t, config.WriteJSON(filepath.Join(f.layout.GetNodeDirectory(target.Name), faultsFile), faults, config.PublicMode))
}

func (f *fixture) restartWithFaults(target *devcluster.Process, faults nodeFaults) {
	executable, err := os.Executable()
	require.NoError(f.t, err)
	f.setFaults(target, faults)
	target.Command = []string{executable, faultyNodeCommand, f.layout.GetNodeDirectory(target.Name)}
	require.NoError(f.t, target.Restart())
}

// injectFaults makes faults begin while targets run in a healthy cluster.
func (f *fixture) injectFaults(faults nodeFaults, targets ...*devcluster.Process) {
	for _, target := range targets {
		f.restartWithFaults(target, nodeFaults{})
	}
	f.waitUntilHealthy()
	for _, target := range targets {
		f.setFaults(target, faults)
	}
}
