package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/devcluster"
)

const (
	// maxDowntime exceeds the default deadline of a call. Most downtimes are far shorter.
	maxDowntime = 8 * time.Second
	// queryTimeout bounds the calls that choose a target.
	queryTimeout = 300 * time.Millisecond
)

// injector is the state that the schedules share.
type injector struct {
	client  *client.Client
	cluster *devcluster.Cluster
	events  *eventLog

	mutex sync.Mutex
	// isClaimed holds the processes that a fault is working on.
	isClaimed map[*devcluster.Process]bool
}

// schedule injects one fault after another, and undoes each before the next.
type schedule struct {
	*injector
	// ctx ends with the period of faults. A fault then skips its waits, but still undoes itself.
	ctx    context.Context
	random *rand.Rand
	disks  diskState
}

type fault func(*schedule) error

// A schedule goes through its list in random order, again and again, so a short run has every kind.
var (
	nodeFaults = []fault{
		(*schedule).killNode, (*schedule).killNode, (*schedule).pauseNode, (*schedule).pauseNode, (*schedule).restartNode,
	}
	// clusterFaults overlap with nodeFaults, so ranges also lose their majority.
	clusterFaults = []fault{
		(*schedule).killGateway, (*schedule).pauseGateway, (*schedule).killGateway, (*schedule).pauseGateway,
		(*schedule).killNode, (*schedule).pauseRack, (*schedule).killAll,
	}
	rangeFaults = []fault{(*schedule).splitRange, (*schedule).transferLeader}
	diskFaults  = []fault{(*schedule).eraseDisk, (*schedule).restoreOldDisk, (*schedule).corruptDisk}
)

// injectFaults returns once options.Duration has passed and the cluster is available again.
func injectFaults(ctx context.Context, cluster *client.Client, local *devcluster.Cluster, events *eventLog, options Options) error {
	faultContext, cancel := context.WithTimeout(ctx, options.Duration)
	defer cancel()
	group, faultContext := errgroup.WithContext(faultContext)
	shared := &injector{client: cluster, cluster: local, events: events, isClaimed: map[*devcluster.Process]bool{}}
	for index, faults := range [][]fault{nodeFaults, clusterFaults, rangeFaults, diskFaults} {
		s := &schedule{injector: shared, ctx: faultContext, random: rand.New(rand.NewPCG(options.Seed, uint64(index)))}
		group.Go(func() error { return s.runFaults(faults, options.FaultInterval) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return local.WaitUntilReady(ctx)
}

func (s *schedule) runFaults(faults []fault, meanInterval time.Duration) error {
	for {
		for _, index := range s.random.Perm(len(faults)) {
			if !wait.Sleep(s.ctx, time.Duration(s.random.Int64N(int64(2*meanInterval)))) {
				return nil
			}
			if err := faults[index](s); err != nil {
				return err
			}
		}
	}
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// drawDowntime spreads over several orders of magnitude, around the timeouts of failure detection.
func (s *schedule) drawDowntime() time.Duration {
	return (time.Duration(s.random.Int64N(int64(maxDowntime))) >> s.random.IntN(6)).Round(time.Millisecond)
}

// drawNode returns a random node or, half of the time, the leader of a critical range.
func (s *schedule) drawNode() *devcluster.Process {
	node, role := drawElement(s.random, s.cluster.Nodes), s.random.IntN(6)
	ctx, cancel := context.WithTimeout(s.ctx, queryTimeout)
	defer cancel()
	status, _ := s.client.Admin.GetStatus(ctx, &kaldenv1.GetStatusRequest{}) // Without it, the random node is the target.
	if leaders := []*kaldenv1.RangeLeader{status.GetOracle(), status.GetEvidenceTail(), status.GetPlacement()}; role < len(leaders) {
		if leader := s.cluster.FindProcess(leaders[role].GetLeader()); leader != nil {
			return leader
		}
	}
	return node
}

// runClaimed records a fault and calls body with the candidates that no other fault is working on.
// It does nothing if there are none.
func (s *schedule) runClaimed(kind, detail string, candidates []*devcluster.Process, body func([]*devcluster.Process) error) error {
	var names []string
	s.mutex.Lock()
	targets := slices.DeleteFunc(slices.Clone(candidates), func(process *devcluster.Process) bool { return s.isClaimed[process] })
	for _, process := range targets {
		s.isClaimed[process], names = true, append(names, process.Name)
	}
	s.mutex.Unlock()
	if len(targets) == 0 {
		return nil
	}
	s.events.addEvent(kind, strings.Join(names, ",")+" "+detail)
	err := body(targets)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, process := range targets {
		delete(s.isClaimed, process)
	}
	if err != nil {
		return fmt.Errorf("fault=%s: %w", kind, err)
	}
	return nil
}

func (s *schedule) killProcesses(kind string, candidates ...*devcluster.Process) error {
	downtime := s.drawDowntime()
	return s.runClaimed(kind, fmt.Sprint("for ", downtime), candidates, func(targets []*devcluster.Process) error {
		devcluster.KillProcesses(targets)
		wait.Sleep(s.ctx, downtime)
		return devcluster.StartProcesses(targets)
	})
}

func (s *schedule) pauseProcesses(kind string, candidates ...*devcluster.Process) error {
	downtime := s.drawDowntime()
	return s.runClaimed(kind, fmt.Sprint("for ", downtime), candidates, func(targets []*devcluster.Process) (err error) {
		for _, process := range targets {
			err = errors.Join(err, process.Pause())
		}
		wait.Sleep(s.ctx, downtime)
		for _, process := range targets {
			err = errors.Join(err, process.Resume())
		}
		return err
	})
}

func (s *schedule) killNode() error { return s.killProcesses("kill_node", s.drawNode()) }

func (s *schedule) pauseNode() error { return s.pauseProcesses("pause_node", s.drawNode()) }

func (s *schedule) killAll() error { return s.killProcesses("kill_all", s.cluster.ListProcesses()...) }

func (s *schedule) killGateway() error {
	return s.killProcesses("kill_gateway", drawElement(s.random, s.cluster.Gateways))
}

func (s *schedule) pauseGateway() error {
	return s.pauseProcesses("pause_gateway", drawElement(s.random, s.cluster.Gateways))
}

func (s *schedule) pauseRack() error {
	return s.pauseProcesses("pause_rack", s.cluster.ListRack(drawElement(s.random, s.cluster.Nodes).Rack)...)
}

func (s *schedule) restartNode() error {
	return s.runClaimed("restart_node", "with SIGTERM", []*devcluster.Process{s.drawNode()}, func(targets []*devcluster.Process) error {
		targets[0].Stop()
		return targets[0].Start()
	})
}
