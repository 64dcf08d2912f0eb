// Command fullsize runs the workload bank on separate Linux machines, and reports where their time went.
// docs/reference/performance.md has the procedure.
package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
)

// options are the flags. Every host has directory at the same path.
type options struct {
	directory, dataDirectory, outputDirectory, binary, remoteShell, hostName string
	accountCount, agedAccountCount                                           int
	workload, settings, label, startTime                                     string
	rate                                                                     float64
	warmup, duration, cacheDropInterval                                      time.Duration
}

// hostStep is the part of the test that runs on one host. benchArgs are further arguments of `kalden bench`.
type hostStep func(ctx context.Context, o *options, hosts []host, local host, benchArgs []string) error

func main() {
	var o options
	root := &cobra.Command{Use: "fullsize", Short: "Run the workload bank on the machines of DIRECTORY/hosts", SilenceUsage: true}
	flags := root.PersistentFlags()
	flags.StringVar(&o.directory, "directory", "", "absolute path of the directory with the file hosts, this program, kalden and the provisioned cluster")
	flags.StringVar(&o.dataDirectory, "data-directory", "/var/tmp/kalden-fullsize", "where each host keeps its processes' files")
	flags.StringVar(&o.outputDirectory, "output-directory", ".", "where measure saves, and report reads, LABEL.HOST.json; with --host, measure prints it")
	flags.StringVar(&o.binary, "binary", "kalden", "file in the directory that runs the nodes and gateways")
	flags.StringVar(&o.remoteShell, "remote-shell", "ssh", "program that takes a host and a command line")
	flags.StringVar(&o.hostName, "host", "", "run only this host's part, on this machine")
	flags.StringVar(&o.settings, "settings", `{"memory_mib": 8192}`, "settings of the topology, for provision")
	flags.StringVar(&o.workload, "workload", "bank", "workload of kalden bench")
	flags.IntVar(&o.accountCount, "accounts", 180_000_000, "accounts of all generators")
	flags.IntVar(&o.agedAccountCount, "aged-accounts", 3_000_000, "accounts of all generators that have a full page, for the workload bank")
	flags.Float64Var(&o.rate, "rate", 60_000, "transfers per second of all generators")
	flags.DurationVar(&o.warmup, "warmup", 10*time.Second, "load before the measurement")
	flags.DurationVar(&o.duration, "duration", time.Minute, "length of the measurement")
	flags.DurationVar(&o.cacheDropInterval, "drop-page-cache", 0, "interval at which nodes drop their machine's page cache during measure; needs root")
	flags.StringVar(&o.label, "label", "bank", "name of the measurement")
	flags.StringVar(&o.startTime, "start-at", "", "start of the warm-up, in RFC 3339 (default: in 30 s; required with --host)")
	cobra.CheckErr(root.MarkPersistentFlagRequired("directory"))
	root.AddCommand(
		&cobra.Command{Use: "provision", Short: "Create DIRECTORY/cluster; then copy the directory to every host", Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
			return provisionCluster(command.Context(), &o)
		}},
		newStepCommand(&o, "start", "Start the nodes and gateways", startProcesses),
		newStepCommand(&o, "prepare", "Open, fund and age the accounts", prepareAccounts),
		newStepCommand(&o, "measure", "Run the load, and sample every machine", measureHost),
		newStepCommand(&o, "stop", "Stop the nodes and gateways, and keep their data", stopProcesses),
		&cobra.Command{Use: "report", Short: "Print the tables of a measurement", Args: cobra.NoArgs, RunE: func(*cobra.Command, []string) error {
			return printReport(os.Stdout, o.outputDirectory, o.label)
		}},
	)
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newStepCommand(o *options, name, description string, runStep hostStep) *cobra.Command {
	return &cobra.Command{Use: name + " [-- BENCH_ARGUMENTS]", Short: description, RunE: func(command *cobra.Command, benchArgs []string) error {
		hosts, err := readHosts(o.directory)
		if err != nil {
			return err
		}
		if o.hostName == "" {
			return runOnAllHosts(command.Context(), o, hosts, name == "measure")
		}
		index := slices.IndexFunc(hosts, func(candidate host) bool { return candidate.Name == o.hostName })
		if index < 0 {
			return fmt.Errorf("host=%q is not in %s/hosts", o.hostName, o.directory)
		}
		return runStep(command.Context(), o, hosts, hosts[index], benchArgs)
	}}
}

// runOnAllHosts repeats this command line on each host. With hasResult, it saves what each prints.
func runOnAllHosts(ctx context.Context, o *options, hosts []host, hasResult bool) error {
	startTime := time.Now().Add(30 * time.Second).UTC().Format(time.RFC3339)
	var calls errgroup.Group
	for _, remote := range hosts {
		calls.Go(func() error {
			words := slices.Concat([]string{filepath.Join(o.directory, "fullsize"), "--host=" + remote.Name, "--start-at=" + startTime}, os.Args[1:])
			for index, word := range words {
				words[index] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
			}
			var output bytes.Buffer
			command := exec.CommandContext(ctx, o.remoteShell, remote.Name, strings.Join(words, " "))
			command.Stdout, command.Stderr = &output, os.Stderr
			if err := command.Run(); err != nil {
				return fmt.Errorf("host=%s: %w", remote.Name, err)
			}
			if !hasResult {
				return nil
			}
			return os.WriteFile(filepath.Join(o.outputDirectory, o.label+"."+remote.Name+".json"), output.Bytes(), 0o644)
		})
	}
	return calls.Wait()
}
