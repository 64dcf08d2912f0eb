//go:build unix

package oracle_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/kv/router"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/node"
)

// The test binary runs as a node or as a client if one of these variables names a configuration file.
const (
	nodeVariable   = "KALDEN_ORACLE_BENCHMARK_NODE"
	clientVariable = "KALDEN_ORACLE_BENCHMARK_CLIENT"
)

const (
	nodeCount        = 5
	clientCount      = 8
	callersPerClient = 4096
	warmupDuration   = time.Second
	measuredDuration = 3 * time.Second
	callTimeout      = 10 * time.Second
)

func TestMain(m *testing.M) {
	var err error
	switch {
	case os.Getenv(nodeVariable) != "":
		err = runNode(os.Getenv(nodeVariable))
	case os.Getenv(clientVariable) != "":
		err = runClient(os.Getenv(clientVariable))
	default:
		m.Run()
	}
	if err != nil {
		panic(err)
	}
}

func runNode(configFile string) error {
	settings, err := config.LoadNode(configFile)
	if err != nil {
		return err
	}
	settings.AnchorDirectory = filepath.Dir(configFile)
	return node.Run(context.Background(), settings)
}

// clientReport is printed by a client after its warmup, and again after the measurement.
type clientReport struct {
	LeaderAddress  string        `json:"leader_address"`
	TimestampCount int           `json:"timestamp_count"`
	MaxLatency     time.Duration `json:"max_latency"`
}

// loadGenerator is the state that the closed-loop callers of one client process share.
type loadGenerator struct {
	loop             eventloop.Loop
	client           *oracle.Client
	report           clientReport
	highestTimestamp uint64
}

type closedLoopCaller struct {
	generator  *loadGenerator
	callTime   time.Duration
	lowerBound uint64
	watches    [1]oracle.Watch
}

func (c *closedLoopCaller) requestTimestamp(now time.Duration) {
	c.callTime, c.lowerBound = now, c.generator.highestTimestamp
	if rand.IntN(3) == 0 {
		writes := []oracle.Write{{Hash: rand.Uint32(), Sequence: c.lowerBound}, {Hash: rand.Uint32(), Sequence: c.lowerBound - rand.Uint64N(1<<25)}}
		c.generator.client.GetCommitTimestamp(writes, now+callTimeout, c)
		return
	}
	c.watches[0].Hash = rand.Uint32()
	c.generator.client.GetReadTimestamp(c.watches[:], now+callTimeout, c)
}

func (c *closedLoopCaller) HandleTimestamp(timestamp uint64, err error) {
	if err != nil || timestamp <= c.lowerBound {
		panic(fmt.Sprintf("timestamp=%d error=%v, expected a timestamp above %d", timestamp, err, c.lowerBound))
	}
	generator, now := c.generator, c.generator.loop.Now()
	generator.highestTimestamp = max(generator.highestTimestamp, timestamp)
	generator.report.TimestampCount++
	generator.report.MaxLatency = max(generator.report.MaxLatency, now-c.callTime)
	c.requestTimestamp(now)
}

func runClient(configFile string) error {
	settings, err := config.LoadGateway(configFile)
	if err != nil {
		return err
	}
	tlsConfig, err := settings.LoadClusterTLS()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	loop := eventloop.NewRunner()
	network := transport.New(transport.Options{Loop: loop, TLS: tlsConfig, Name: settings.Name, IsGateway: true})
	sender := router.New(router.Options{Loop: loop, Network: network, Seeds: settings.Seeds})
	generator := &loadGenerator{loop: loop, client: oracle.NewClient(loop, sender)}
	loop.Post(func() {
		eventloop.Spawn(loop, func(task *eventloop.Task) {
			defer cancel()
			for range callersPerClient {
				(&closedLoopCaller{generator: generator}).requestTimestamp(loop.Now())
			}
			for generator.highestTimestamp == 0 {
				task.Sleep(10 * time.Millisecond)
			}
			for _, duration := range []time.Duration{warmupDuration, measuredDuration} {
				task.Sleep(duration)
				route, _ := sender.GetRoute(keyspace.TableOracle.GetStartKey())
				leader, _ := route.Descriptor.FindReplica(route.Leader)
				generator.report.LeaderAddress = leader.Address
				if err := json.NewEncoder(os.Stdout).Encode(generator.report); err != nil {
					panic(err)
				}
				generator.report = clientReport{}
			}
		})
	})
	go loop.Run(ctx)
	return network.Run(ctx, sender)
}

// startProcess runs the test binary until ctx is done, and returns a decoder of its output.
func startProcess(ctx context.Context, b *testing.B, variable, directory string) (*os.Process, *json.Decoder) {
	b.Helper()
	command := exec.CommandContext(ctx, os.Args[0])
	command.Env = append(os.Environ(), "GOMAXPROCS=2", variable+"="+provision.GetConfigFile(directory))
	if testing.Verbose() || variable == clientVariable {
		command.Stderr = os.Stderr
	}
	output, err := command.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	b.Cleanup(func() { _ = command.Wait() })
	return command.Process, json.NewDecoder(output)
}

func createCluster(b *testing.B) (provision.Layout, provision.Topology) {
	b.Helper()
	topology := provision.Topology{Version: config.FormatVersion, Settings: provision.Settings{MemoryMiB: 64}}
	for index := range nodeCount + clientCount {
		listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
		require.NoError(b, err)
		defer listener.Close() // Deferred so that the ports are distinct.
		member := provision.Member{Name: fmt.Sprintf("process-%d", index), Address: listener.Addr().String()}
		if index < nodeCount {
			member.Rack = fmt.Sprintf("rack-%d", index%3)
			topology.Nodes = append(topology.Nodes, member)
		} else {
			topology.Gateways = append(topology.Gateways, member)
		}
	}
	layout := provision.Layout(filepath.Join(b.TempDir(), "cluster"))
	require.NoError(b, layout.Create(topology))
	return layout, topology
}

// runTrial starts a cluster, sends signal to the oracle's leader unless it is nil, and returns the
// sum of the clients' counts and the maximum of their latencies.
func runTrial(b *testing.B, signal os.Signal) (total clientReport) {
	b.Helper()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	layout, topology := createCluster(b)
	nodesByAddress := make(map[string]*os.Process)
	for _, member := range topology.Nodes {
		nodesByAddress[member.Address], _ = startProcess(ctx, b, nodeVariable, layout.GetNodeDirectory(member.Name))
	}
	var outputs []*json.Decoder
	for _, member := range topology.Gateways {
		_, output := startProcess(ctx, b, clientVariable, layout.GetGatewayDirectory(member.Name))
		outputs = append(outputs, output)
	}
	var report clientReport
	for _, output := range outputs {
		require.NoError(b, output.Decode(&report))
	}
	if signal != nil {
		require.Contains(b, nodesByAddress, report.LeaderAddress)
		require.NoError(b, nodesByAddress[report.LeaderAddress].Signal(signal))
	}
	for _, output := range outputs {
		require.NoError(b, output.Decode(&report))
		total.TimestampCount += report.TimestampCount
		total.MaxLatency = max(total.MaxLatency, report.MaxLatency)
	}
	return total
}

// BenchmarkCluster runs 5 node processes and 8 client processes over loopback TLS, each with
// GOMAXPROCS=2. Each client has 4,096 closed-loop callers that take one timestamp per call and check
// its order within the process. A third of the calls commit on two random accounts, and the others
// read one, so a transfer with two reads takes three timestamps.
// An iteration is one trial on a new cluster; the worst is reported.
func BenchmarkCluster(b *testing.B) {
	for _, fault := range []struct {
		name   string
		signal os.Signal
	}{{"no_fault", nil}, {"leader_killed", syscall.SIGKILL}, {"leader_stopped", syscall.SIGSTOP}} {
		b.Run(fault.name, func(b *testing.B) {
			var worst clientReport
			for b.Loop() {
				trial := runTrial(b, fault.signal)
				b.Logf("timestampCount=%d maxLatency=%s", trial.TimestampCount, trial.MaxLatency)
				if worst.TimestampCount == 0 || trial.TimestampCount < worst.TimestampCount {
					worst.TimestampCount = trial.TimestampCount
				}
				worst.MaxLatency = max(worst.MaxLatency, trial.MaxLatency)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(worst.TimestampCount)/measuredDuration.Seconds(), "timestamps/s")
			b.ReportMetric(worst.MaxLatency.Seconds()*1000, "max-latency-ms")
		})
	}
}
