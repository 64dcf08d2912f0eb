package main

import (
	"fmt"
	"net"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/internal/network/relay"
)

// relayGCPercent spaces the collections of a tiny live heap, each of which delays all forwarded data.
const relayGCPercent = 2000

func init() { rootCommand.AddCommand(newRelayCommand()) }

// newRelayCommand returns the process that a local cluster starts for --round-trip.
func newRelayCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "relay LISTEN_ADDRESS=TARGET_ADDRESS...", Short: "Forward TCP connections with a delay",
		Args: cobra.MinimumNArgs(1), Hidden: true,
	}
	roundTrip := command.Flags().Duration("round-trip", 0, "sum of the delays of both directions")
	command.RunE = func(command *cobra.Command, routes []string) error {
		debug.SetGCPercent(relayGCPercent)
		group, ctx := errgroup.WithContext(command.Context())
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
