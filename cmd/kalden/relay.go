package main

import (
	"context"
	"fmt"
	"net"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/relay"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/testing/faults/instrument"
)

// relayGCPercent spaces the collections of a tiny live heap, each of which delays all forwarded data.
const relayGCPercent = 2000

func init() { rootCommand.AddCommand(newRelayCommand(), newInstrumentedNodeCommand()) }

// newInstrumentedNodeCommand returns the node of a local cluster whose disk and clock take injected faults.
func newInstrumentedNodeCommand() *cobra.Command {
	var faultsFile string
	command := newProcessCommand("instrumented-node", "Run a node with injected faults", func(ctx context.Context, path string) error {
		return runNode(ctx, path, instrument.NewNodeOverride(ctx, faultsFile))
	})
	command.Hidden = true
	command.Flags().StringVar(&faultsFile, "faults-file", "", "`FILE` with the faults of the nodes")
	return command
}

// newRelayCommand returns the process that a local cluster starts for --round-trip.
func newRelayCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "relay LISTEN_ADDRESS=TARGET_ADDRESS...", Short: "Forward TCP connections with a delay",
		Args: cobra.MinimumNArgs(1), Hidden: true,
	}
	roundTrip := command.Flags().Duration("round-trip", 0, "sum of the delays of both directions")
	faultsFile := command.Flags().String("faults-file", "", "`FILE` with the faults of the links")
	rackRoundTrip := command.Flags().Duration("rack-round-trip", 0, "further delay between the processes of different racks")
	directory := command.Flags().String("directory", "", "`DIRECTORY` of the cluster, for --rack-round-trip")
	command.RunE = func(command *cobra.Command, routes []string) error {
		debug.SetGCPercent(relayGCPercent)
		group, ctx := errgroup.WithContext(command.Context())
		go eventloop.AvoidReservedCPUs(ctx)
		if *faultsFile != "" || *rackRoundTrip > 0 {
			if err := instrument.ImpairRelay(ctx, *faultsFile, instrument.NewRackDelay(provision.Layout(*directory), *rackRoundTrip)); err != nil {
				return err
			}
		}
		for _, route := range routes {
			group.Go(func() error {
				listenAddress, targetAddress, isValid := strings.Cut(route, "=")
				if !isValid {
					return fmt.Errorf("route=%q must be LISTEN_ADDRESS=TARGET_ADDRESS", route)
				}
				listener, err := new(net.ListenConfig).Listen(ctx, "tcp", listenAddress)
				if err != nil {
					return err
				}
				return relay.Serve(ctx, listener, targetAddress, *roundTrip)
			})
		}
		return group.Wait()
	}
	return command
}
