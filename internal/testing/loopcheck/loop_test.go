package loopcheck

import (
	"context"
	"fmt"
	"log"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/node"
	"github.com/kalden/kalden/internal/testing/workload"
)

const (
	checkedNodeCommand = "checked-node"
	violationPrefix    = "the loop waits for a file: "
	checkedReadMarker  = "checked a read of rows"
	// operationDelay gives the loop time to run into a job or a lock that a file operation holds.
	operationDelay = 200 * time.Microsecond
	// A loop that is blocked for maxBlockedCount consecutive samples waits for the held operation.
	sampleInterval  = 50 * time.Millisecond
	maxBlockedCount = 20
)

var (
	loopFrame      = regexp.MustCompile(`eventloop\.\(\*Runner\)\.runBatch|eventloop\.Spawn\.func`)
	activeState    = regexp.MustCompile(`^goroutine \d+ \[(running|runnable|syscall)`)
	projectFrame   = regexp.MustCompile(`(?m)^github.com/kalden/kalden/internal/\S*/(\w+\.\S+)\(`)
	reportedStacks sync.Map
)

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == checkedNodeCommand {
		log.Fatal(runCheckedNode(os.Args[2]))
	}
	devclustertest.RunTests(m)
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	require.NoError(t, wait.PollUntilSuccess(t.Context(), 50*time.Millisecond, 2*time.Minute, check), "a repair, split or leader transfer has not ended")
}

func reportWait(stack string) {
	var functions []string
	for _, match := range projectFrame.FindAllStringSubmatch(stack, -1) {
		functions = append(functions, match[1])
	}
	if _, isReported := reportedStacks.LoadOrStore(fmt.Sprint(functions), true); !isReported {
		log.Print(violationPrefix, functions)
	}
}

// findBlockedLoop returns the stack of a loop that is blocked within a batch, or "".
func findBlockedLoop() string {
	buffer := make([]byte, 1<<20)
	for stack := range strings.SplitSeq(string(buffer[:runtime.Stack(buffer, true)]), "\n\n") {
		if strings.Contains(stack, "(*Runner).runBatch") && !activeState.MatchString(stack) {
			return stack
		}
	}
	return ""
}

// holdOperation delays a file operation until loop has begun another batch, which it cannot if it
// runs the operation or waits for it in any way.
func holdOperation(loop eventloop.Loop) {
	if stack := string(debug.Stack()); loopFrame.MatchString(stack) {
		reportWait(stack)
		return
	}
	time.Sleep(operationDelay)
	hasRun := make(chan struct{})
	loop.Post(func() { close(hasRun) })
	for blockedCount := 1; ; blockedCount++ {
		select {
		case <-hasRun:
			return
		case <-time.After(sampleInterval):
		}
		if stack := findBlockedLoop(); stack == "" {
			blockedCount = 0
		} else if blockedCount == maxBlockedCount {
			reportWait(stack)
			return
		}
	}
}

// runCheckedNode runs the production node of directory, with holdOperation before each file operation.
func runCheckedNode(directory string) error {
	settings, err := config.LoadNode(provision.GetConfigFile(directory))
	if err != nil {
		return err
	}
	settings.AnchorDirectory = directory
	var isLoopRunning atomic.Bool
	logRead := sync.OnceFunc(func() { log.Print(checkedReadMarker) })
	return node.Run(context.Background(), settings, func(options *node.Options) {
		loop := options.Loop
		loop.Post(func() { isLoopRunning.Store(true) })
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isLoopRunning.Load() {
				if holdOperation(loop); operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
					logRead()
				}
			}
			return nil
		}))
		getDiskUsage := options.GetDiskUsage
		options.GetDiskUsage = func() (uint64, uint64, error) {
			holdOperation(loop)
			return getDiskUsage()
		}
	})
}

func checkLoopUnderLoad(t *testing.T, accountCount int, rate float64) {
	layout := provision.Layout(t.TempDir())
	cluster := devclustertest.Start(t, devcluster.Options{Directory: string(layout), GatewayCount: 1, Resources: devcluster.Resources{MemoryMiB: 16}})
	executable, err := os.Executable()
	require.NoError(t, err)
	admin := devclustertest.OpenClient(t, cluster)
	evidenceKey, err := config.ReadEvidenceKey(cluster.GetClusterFile())
	require.NoError(t, err)
	benchmark, err := workload.Prepare(t.Context(), admin, workload.Options{Workload: "mixed", IsAmountsOnly: true, AccountCount: accountCount, Namespace: "loop", EvidenceKey: evidenceKey, EvidenceSampleSize: 1})
	require.NoError(t, err)
	waitForRepair := func() {
		waitUntil(t, func() error {
			_, err := devcluster.GetRepairedStores(t.Context(), admin)
			return err
		})
	}
	for _, process := range cluster.Nodes {
		process.Command = []string{executable, checkedNodeCommand, layout.GetNodeDirectory(process.Name)}
		require.NoError(t, process.Restart())
	}
	waitForRepair()

	var isFinished atomic.Bool
	var load sync.WaitGroup
	load.Go(func() {
		_, err = benchmark.Run(t.Context(), workload.Load{Rate: rate, Duration: time.Hour, ShouldStop: isFinished.Load})
	})
	stopLoad := func() {
		isFinished.Store(true)
		load.Wait()
	}
	defer stopLoad()
	for _, selector := range []*kaldenv1.RangeSelector{{AccountId: benchmark.GetMerchantID()}, {Table: "evidence"}} {
		waitUntil(t, func() error {
			_, err := admin.Admin.SplitRange(t.Context(), &kaldenv1.SplitRangeRequest{Selector: selector})
			return err
		})
		for _, process := range cluster.Nodes {
			waitUntil(t, func() error {
				_, err := admin.Admin.TransferLeader(t.Context(), &kaldenv1.TransferLeaderRequest{Selector: selector, Node: process.Name})
				return err
			})
		}
	}
	cluster.Nodes[0].Kill()
	require.NoError(t, cluster.Nodes[0].EraseData())
	require.NoError(t, cluster.Nodes[0].Start())
	waitForRepair()
	stopLoad()
	require.NoError(t, err)

	var logs []byte
	for _, process := range cluster.Nodes {
		content, err := os.ReadFile(process.LogFile)
		require.NoError(t, err)
		logs = append(logs, content...)
	}
	require.True(t, strings.Contains(string(logs), checkedReadMarker), "no node has read an sstable")
	for line := range strings.Lines(string(logs)) {
		if strings.Contains(line, violationPrefix) {
			t.Error(line)
		}
	}
}
