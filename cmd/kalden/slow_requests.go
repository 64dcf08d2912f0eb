package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/slowrequests"
)

func init() { rootCommand.AddCommand(newSlowRequestsCommand()) }

func newSlowRequestsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "slow-requests", Short: "Show the recent slow calls of all gateways, and what they waited for", Args: cobra.NoArgs,
	}
	addClusterFlag(command)
	minDuration := command.Flags().Duration("min-duration", 0, "omit events shorter than this")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *minDuration < 0 || minDuration.Milliseconds() > math.MaxUint32 {
			return fmt.Errorf("--min-duration=%s must be from 0 to %s", *minDuration, math.MaxUint32*time.Millisecond)
		}
		path, err := getClusterPath(command)
		if err != nil {
			return err
		}
		options, err := client.LoadOptions(path)
		if err != nil {
			return err
		}
		events, err := slowrequests.FetchEvents(command.Context(), options, &kaldenv1.ListSlowRequestsRequest{MinDurationMs: uint32(minDuration.Milliseconds())})
		if len(events) == 0 && err != nil {
			return err
		}
		merged := &kaldenv1.ListSlowRequestsResponse{Events: events}
		return errors.Join(err, printResult(command, merged, func(output io.Writer) { printSlowEvents(output, merged.Events) }))
	}
	return addJSONFlag(command)
}

func printSlowEvents(output io.Writer, events []*kaldenv1.SlowEvent) {
	fmt.Fprintln(output, "START\tGATEWAY\tKIND\tMS\tCOUNT\tDETAIL")
	for _, event := range events {
		fmt.Fprintf(output, "%s\t%s\t%s\t%.1f\t%d\t%s\n", event.StartTime, event.Gateway, event.Kind, event.DurationMs, event.MergedCount, slowrequests.DescribeEvent(event))
	}
}
