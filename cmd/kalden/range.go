package main

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

func init() {
	rootCommand.AddCommand(newGroupCommand("range", "List, show, split and recover ranges, and move their leaders",
		newRangeListCommand(), newRangeShowCommand(), newRangeSplitCommand(), newRangeTransferLeaderCommand(), newRangeRecoverCommand()))
}

func newRangeListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List all ranges in key order", Args: cobra.NoArgs}
	return newClientCommand(command, func(command *cobra.Command, _ []string, cluster *client.Client) error {
		all := &kaldenv1.ListRangesResponse{}
		for {
			page, err := cluster.Admin.ListRanges(command.Context(), &kaldenv1.ListRangesRequest{PageToken: all.NextPageToken})
			if err != nil {
				return err
			}
			all.Ranges, all.NextPageToken = append(all.Ranges, page.Ranges...), page.NextPageToken
			if all.IsPartial = all.IsPartial || page.IsPartial; all.NextPageToken == "" {
				if all.IsPartial {
					fmt.Fprintln(standardError, "Warning: the list lacks ranges that no node has yet reported to placement.")
				}
				return printResult(command, all, func(output io.Writer) { printRanges(output, all.Ranges...) })
			}
		}
	})
}

func newRangeShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show [RANGE_ID]", Short: "Show the leader and replicas of a range"}
	return newRangeCommand(command, func(cluster *client.Client, selector *kaldenv1.RangeSelector) error {
		info, err := cluster.Admin.GetRange(command.Context(), &kaldenv1.GetRangeRequest{Selector: selector})
		if err != nil {
			return err
		}
		return printResult(command, info, func(output io.Writer) { printRanges(output, info) })
	})
}

func newRangeSplitCommand() *cobra.Command {
	command := &cobra.Command{Use: "split [RANGE_ID]", Short: "Split a range, and wait until both sides serve"}
	key := command.Flags().String("key", "", "start key of the right side, in hexadecimal (default: the middle of the data; for the tail, the current time)")
	return newRangeCommand(command, func(cluster *client.Client, selector *kaldenv1.RangeSelector) error {
		sides, err := cluster.Admin.SplitRange(command.Context(), &kaldenv1.SplitRangeRequest{Selector: selector, SplitKey: *key})
		if err != nil {
			return err
		}
		return printResult(command, sides, func(output io.Writer) { printRanges(output, sides.Left, sides.Right) })
	})
}

func newRangeTransferLeaderCommand() *cobra.Command {
	command := &cobra.Command{Use: "transfer-leader [RANGE_ID]", Short: "Move the leadership of a range, and wait until the new leader serves"}
	node := command.Flags().String("to", "", "name of the new leader's node (default: the least loaded follower)")
	return newRangeCommand(command, func(cluster *client.Client, selector *kaldenv1.RangeSelector) error {
		info, err := cluster.Admin.TransferLeader(command.Context(), &kaldenv1.TransferLeaderRequest{Selector: selector, Node: *node})
		if err != nil {
			return err
		}
		return printResult(command, info, func(output io.Writer) { printRanges(output, info) })
	})
}

// newRangeCommand is newClientCommand for a command that selects one range.
func newRangeCommand(command *cobra.Command, run func(*client.Client, *kaldenv1.RangeSelector) error) *cobra.Command {
	selector := &kaldenv1.RangeSelector{}
	flags := command.Flags()
	flags.StringVar(&selector.AccountId, "account", "", "select the range that holds this account's balance")
	flags.Uint32Var(&selector.TailIndex, "tail-index", 0, "with several evidence tails, the one that --evidence-tail selects")
	tableFlags := map[string]*bool{
		"evidence":  flags.Bool("evidence-tail", false, "select the range that takes new evidence records"),
		"oracle":    flags.Bool("oracle", false, "select the range of the timestamp oracle"),
		"placement": flags.Bool("placement", false, "select the range of placement"),
	}
	command.Args = cobra.MaximumNArgs(1)
	return newClientCommand(command, func(_ *cobra.Command, args []string, cluster *client.Client) error {
		selectionCount := len(args) + min(1, len(selector.AccountId))
		for table, isSelected := range tableFlags {
			if *isSelected {
				selector.Table, selectionCount = table, selectionCount+1
			}
		}
		if selectionCount != 1 {
			return errors.New("select the range with exactly one of RANGE_ID, --account, --evidence-tail, --oracle and --placement")
		}
		if len(args) > 0 {
			var err error
			if selector.RangeId, err = strconv.ParseUint(args[0], 10, 64); err != nil || selector.RangeId == 0 {
				return fmt.Errorf("RANGE_ID=%q must be a positive integer", args[0])
			}
		}
		return run(cluster, selector)
	})
}

func printRanges(output io.Writer, ranges ...*kaldenv1.RangeInfo) {
	fmt.Fprintln(output, "RANGE\tTABLE\tLEADER\tREPLICAS\tSIZE\tSTART KEY\tEND KEY")
	for _, info := range ranges {
		replicas := strings.Join(info.Replicas, ",")
		if len(info.Learners) > 0 {
			replicas += " learners:" + strings.Join(info.Learners, ",")
		}
		if len(info.UnhealthyReplicas) > 0 {
			replicas += " unhealthy:" + strings.Join(info.UnhealthyReplicas, ",")
		}
		leader, size := "none", "unknown"
		if info.Leader != "" {
			leader, size = info.Leader, fmt.Sprintf("%.1f MiB", float64(info.SizeBytes)/(1<<20))
		}
		fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%s\t%s\t%s\n", info.RangeId, info.Table, leader, replicas, size, info.StartKey, info.EndKey)
	}
}
