package main

import (
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

func newSetTailsCommand() *cobra.Command {
	command := &cobra.Command{Use: "set-tails COUNT", Short: "Change the number of evidence tails that new records are spread over", Args: cobra.ExactArgs(1)}
	return newClientCommand(command, func(command *cobra.Command, arguments []string, cluster *client.Client) error {
		tailCount, err := strconv.ParseUint(arguments[0], 10, 32)
		if err != nil {
			return fmt.Errorf("COUNT=%q must be a positive integer", arguments[0])
		}
		ctx, cancel := newSealingContext(command)
		defer cancel()
		response, err := cluster.Admin.SetEvidenceTailCount(ctx, &kaldenv1.SetEvidenceTailCountRequest{TailCount: uint32(tailCount)})
		if err != nil {
			return err
		}
		return printResult(command, response, func(output io.Writer) { fmt.Fprintf(output, "Evidence tails\t%d\n", response.TailCount) })
	})
}
