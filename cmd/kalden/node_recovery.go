package main

import (
	"slices"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/server/gateway/admin"
)

func init() {
	command := &cobra.Command{
		Use: "accept-data-loss NAME [STOPPED_GATEWAY...]", Short: "Recover the ranges that wait for a node without its data", Args: cobra.MinimumNArgs(1),
		Long: "Recover the ranges that wait for a node without its data.\n\n" +
			"An absent node's store is excluded forever, so start the node instead if its disk still exists. `kalden status` names\n" +
			"the node. The ranges are completed as by `kalden range recover`, without its audit. After any interruption, repeat the command.",
	}
	r := addRecoveryFlags(addKeyFlag(command))
	nodeCommand.AddCommand(newClientCommand(command, func(command *cobra.Command, arguments []string, cluster *client.Client) error {
		status, err := cluster.Admin.GetStatus(command.Context(), &kaldenv1.GetStatusRequest{})
		if err != nil {
			return err
		}
		lostNames, err := selectLostNames(status.WaitingRanges, arguments)
		if err != nil {
			return err
		}
		return r.recoverRanges(cluster, lostNames)
	}))
}

// selectLostNames omits the node in a repetition, which excludes no further store. The force of the oracle may still need the stopped gateways.
func selectLostNames(waits []*kaldenv1.WaitingRanges, arguments []string) ([]string, error) {
	_, err := admin.SelectAcceptedWaits(waits, arguments[0])
	if err != nil && slices.ContainsFunc(waits, func(wait *kaldenv1.WaitingRanges) bool { return wait.Cause == "incomplete" }) {
		return arguments[1:], nil
	}
	return arguments, err
}
