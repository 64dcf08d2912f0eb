package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

func init() {
	nodeCommand.AddCommand(newClientCommand(&cobra.Command{
		Use: "accept-data-loss NAME", Short: "Let the ranges that wait for a node continue without its data", Args: cobra.ExactArgs(1),
		Long: "Let the ranges that wait for a node continue without its data.\n\n" +
			"Acknowledged transfers that only NAME has are lost, and the signed log can fork. An absent node's store is\n" +
			"excluded forever. Start the node instead if its disk still exists. `kalden status` names the node.",
	}, runAcceptDataLoss))
}

func runAcceptDataLoss(command *cobra.Command, arguments []string, cluster *client.Client) error {
	response, err := cluster.Admin.AcceptDataLoss(command.Context(), &kaldenv1.AcceptDataLossRequest{Name: arguments[0]})
	if err != nil {
		return err
	}
	return printResult(command, response, func(output io.Writer) {
		for _, wait := range response.EndedWaits {
			fmt.Fprintf(output, "%d ranges on %s continue without the data of %s.\n", wait.RangeCount, wait.Node, wait.AwaitedNode)
		}
		fmt.Fprintln(output, "Run `kalden audit`, and verify an export against your latest checkpoint.")
	})
}
