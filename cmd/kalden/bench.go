package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/testing/workload"
)

const (
	// evidenceChecksPerCore take a few seconds.
	evidenceChecksPerCore = 10_000
	// benchGCPercent spends memory to keep the load generator's collections rare.
	benchGCPercent    = 400
	maxNamespaceCount = 1024
	// With more than coresPerGateway, the gateways' loops saturate before the nodes (journal/decisions/gateway-shards.md).
	coresPerGateway = 8
)

func init() { rootCommand.AddCommand(newBenchCommand()) }

// benchSettings holds the flags of `kalden bench`.
type benchSettings struct {
	options workload.Options
	load    workload.Load
	timeout time.Duration
	// isPreparationOnly ends the command before the first run.
	isPreparationOnly bool
	hasLogReaders     bool
	// bank is set for the temporary cluster of the workload bank.
	bank *localBank
}

// benchResult is the output of `kalden bench`.
type benchResult struct {
	*workload.Report
	LocalLedger  *localLedger           `json:"local_ledger,omitempty"`
	IsVerified   bool                   `json:"verified"`
	Verification *workload.Verification `json:"verification"`
}

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster under open-loop load, and verify the result",
		Long: "Measure a cluster under open-loop load, and verify balances and evidence against what was\n" +
			"acknowledged. Without --cluster, it starts a local cluster and removes it afterwards.",
		Args: cobra.NoArgs,
	}
	// Its postings are permanent, so the ledger of the environment is no default.
	clusterPath := command.Flags().String("cluster", "", "cluster file of a ledger in which the benchmark's accounts and transfers stay forever; "+clusterVariable+" is ignored")
	settings := benchSettings{options: workload.Options{ShouldLimitThreads: true}}
	flags, coreCount := command.Flags(), runtime.GOMAXPROCS(0)
	flags.StringVar(&settings.options.Workload, "workload", "mixed", "bank, app, mixed, peak, cards, uniform or hot")
	flags.IntVar(&settings.options.AccountCount, "accounts", 1_000_000, fmt.Sprintf("number of funded accounts; bank and app have %d unless this is set", workload.DefaultAppAccountCount))
	flags.IntVar(&settings.options.AgedAccountCount, "aged-accounts", 0, "accounts of bank and app that start with a full page, and whose pages are read (0: all)")
	flags.DurationVar(&settings.options.AgingDuration, "aging-duration", 0, fmt.Sprintf("least time over which those entries are posted; a temporary cluster of bank has %s unless this is set", bankAgingDuration))
	flags.BoolVar(&settings.isPreparationOnly, "prepare-only", false, "open, fund and age the accounts for later runs, and exit; needs --cluster")
	flags.BoolVar(&settings.hasLogReaders, "log-readers", false, "also run a feed consumer, ten fresh searches a second and, in a temporary cluster, a backup; bank has them unless this is set")
	flags.TimeVar(&settings.load.StartTime, "start-at", time.Time{}, []string{time.RFC3339}, "RFC 3339 `time` at which the load starts, for several benchmarks at once")
	flags.Float64Var(&settings.load.Rate, "rate", 0, "transfers per second; 0 searches for the highest rate with p99 <= 50 ms")
	flags.DurationVar(&settings.load.Duration, "duration", 10*time.Second, "length of the measurement")
	flags.DurationVar(&settings.load.Warmup, "warmup", time.Second, "load before the measurement")
	flags.DurationVar(&settings.load.Ramp, "ramp", 0, "time before the warm-up in which the rate rises from zero")
	flags.DurationVar(&settings.load.TimelineInterval, "timeline", 0, "also report each interval of this length")
	flags.DurationVar(&settings.timeout, "timeout", 5*time.Second, "deadline of each call, retries included")
	flags.IntVar(&settings.options.EvidenceSampleSize, "evidence-sample", evidenceChecksPerCore*coreCount, "most transfers whose evidence is verified")
	flags.IntVar(&settings.options.BalanceSampleSize, "balance-sample", workload.DefaultBalanceSampleSize, "most customers whose balances are verified")
	hasEntryDetails := flags.Bool("entry-details", true, "read statement pages with counterparties and references; false sets amounts_only")
	flags.StringVar(&settings.options.Namespace, "namespace", "", "name of the set of accounts (default: the host name and a number not in use on this host)")
	flags.StringVar(&settings.options.SharedMerchant, "shared-merchant", "", "`ID` of a merchant account that several benchmarks use at once")
	local := devcluster.Options{NodeCount: devcluster.DefaultNodeCount, GatewayCount: max(coreCount/coresPerGateway, 1), ColocatesGateways: true}
	localFlags := newLocalClusterFlags(&local)
	shouldPinLoops := localFlags.Bool("pin-loops", true, "let each busy event loop reserve a CPU, as in any cluster")
	flags.AddFlagSet(localFlags)

	command.RunE = func(command *cobra.Command, _ []string) error {
		settings.options.IsAmountsOnly = !*hasEntryDetails
		isBank := settings.options.Workload == "bank"
		if (isBank || settings.options.Workload == "app") && !flags.Changed("accounts") {
			settings.options.AccountCount = workload.DefaultAppAccountCount
		}
		if !flags.Changed("log-readers") {
			settings.hasLogReaders = isBank
		}
		if isBank && *clusterPath == "" && !flags.Changed("aging-duration") {
			settings.options.AgingDuration = bankAgingDuration
		}
		if settings.isPreparationOnly && *clusterPath == "" {
			return errors.New("--prepare-only needs --cluster, because a temporary cluster is removed")
		}
		if err := settings.options.Validate(); err != nil {
			return err
		}
		if err := settings.load.Validate(); err != nil {
			return err
		}
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(benchGCPercent)
		}
		if path := *clusterPath; path != "" {
			if err := rejectLocalFlags(localFlags, path); err != nil {
				return err
			}
			return runBench(command, path, settings)
		}
		local.IsPinningDisabled = !*shouldPinLoops
		if isBank {
			scaleBankCluster(&local, settings.options)
		}
		return runWithTemporaryCluster(command.Context(), local, func(cluster *devcluster.Cluster) error {
			fmt.Fprintf(standardError, "local cluster: %s\n", describeLocalCluster(cluster))
			if runtime.GOOS == "linux" {
				settings.load.ReadCPU, settings.load.ReadNodeUsage = cluster.ReadCPU, cluster.ReadNodeUsage
			}
			if isBank {
				settings.bank = &localBank{cluster}
			}
			if settings.hasLogReaders {
				if err := cluster.StartBackup(command.Context()); err != nil {
					return err
				}
			}
			return runBench(command, cluster.GetClusterFile(), settings)
		})
	}
	return addJSONFlag(command)
}

func runBench(command *cobra.Command, clusterPath string, settings benchSettings) error {
	ctx := command.Context()
	if settings.options.Namespace == "" {
		namespace, lock, err := claimNamespace()
		if err != nil {
			return err
		}
		defer lock.Close()
		settings.options.Namespace = namespace
	}
	go eventloop.AvoidReservedCPUs(ctx)
	cluster, err := openClient(clusterPath, settings.timeout)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if settings.hasLogReaders {
		if settings.options.LogReader, err = openClient(clusterPath, settings.timeout); err != nil {
			return err
		}
		defer settings.options.LogReader.Close()
	}
	gateways, err := openGatewayClients(clusterPath, settings.timeout)
	for _, gateway := range gateways {
		defer gateway.Close()
		settings.options.Gateways = append(settings.options.Gateways, gateway.Admin)
	}
	if err != nil {
		return err
	}
	progress := &stageProgress{}
	defer progress.finishStage()
	settings.options.OnProgress = progress.showProgress
	benchmark, err := prepareBenchmark(ctx, cluster, clusterPath, settings.options)
	if err != nil || settings.isPreparationOnly {
		return err
	}
	if settings.hasLogReaders && settings.load.StartTime.IsZero() {
		benchmark.WaitForIndex(ctx)
	}

	run := benchmark.Run
	if settings.load.Rate == 0 {
		run = benchmark.Search
	}
	var result benchResult
	measure := func() (err error) {
		result.Report, err = run(ctx, settings.load)
		return err
	}
	if settings.bank != nil {
		result.LocalLedger, err = settings.bank.runWithoutPageCache(ctx, measure)
	} else {
		err = measure()
	}
	if result.Report == nil {
		return err
	}
	// The measurement is printed even if the verification cannot be completed.
	if err == nil {
		result.Verification, err = benchmark.Verify(ctx)
	}
	if err == nil {
		err = result.Verification.GetError()
	}
	result.IsVerified = err == nil
	progress.finishStage()
	return errors.Join(printResult(command, result, result.printText), err)
}

// openGatewayClients returns a client for each gateway of the cluster file. The caller must close them, also after an error.
func openGatewayClients(clusterPath string, timeout time.Duration) (gateways []*client.Client, err error) {
	options, err := client.LoadOptions(clusterPath)
	if err != nil {
		return nil, err
	}
	options.Timeout, options.MaxAttempts = timeout, 1
	for _, url := range options.URLs {
		options.URLs = []string{url}
		gateway, err := client.New(options)
		if err != nil {
			return gateways, err
		}
		gateways = append(gateways, gateway)
	}
	return gateways, nil
}

// prepareBenchmark is workload.Prepare with the evidence key of the cluster file.
func prepareBenchmark(ctx context.Context, cluster *client.Client, clusterPath string, options workload.Options) (*workload.Benchmark, error) {
	var err error
	if options.EvidenceKey, err = config.ReadEvidenceKey(clusterPath); err != nil {
		return nil, err
	}
	return workload.Prepare(ctx, cluster, options)
}

// claimNamespace returns the first namespace of this host that no running benchmark has locked.
func claimNamespace() (string, io.Closer, error) {
	hostname, err := os.Hostname()
	if err != nil {
		return "", nil, err
	}
	for number := range maxNamespaceCount {
		var lock io.Closer
		if lock, err = vfs.Default.Lock(filepath.Join(os.TempDir(), fmt.Sprintf("kalden-bench-%d.lock", number))); err == nil {
			return fmt.Sprint(hostname, "/", number), lock, nil
		}
	}
	return "", nil, fmt.Errorf("lock a default --namespace: %w", err)
}
