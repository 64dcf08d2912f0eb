package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/base/wait"
)

// leaderProgressTimeout exceeds the time for which a node that has just returned gets no leaders.
const leaderProgressTimeout = 15 * time.Second

func init() {
	rackCommand := &cobra.Command{Use: "rack", Short: "Choose the rack or site that holds the leaders"}
	rackCommand.AddCommand(newRackPreferCommand())
	rootCommand.AddCommand(rackCommand)
}

func newRackPreferCommand() *cobra.Command {
	command := &cobra.Command{Use: "prefer RACK...", Short: "Set the order in which racks hold the leaders and take the calls of clients"}
	isCleared := command.Flags().Bool("clear", false, "prefer no rack, so that leaders spread over all of them")
	command.Args = func(_ *cobra.Command, racks []string) error {
		if *isCleared == (len(racks) > 0) {
			return errors.New("expected either at least one RACK or --clear")
		}
		return nil
	}
	return newClientCommand(command, func(command *cobra.Command, racks []string, cluster *client.Client) error {
		response, err := cluster.Admin.PreferRacks(command.Context(), &kaldenv1.PreferRacksRequest{Racks: racks, Clear: *isCleared})
		if err != nil {
			return err
		}
		leadingRack, remainingCount, err := waitForLeaders(command.Context(), cluster.Admin, racks)
		if err != nil {
			return fmt.Errorf("wait for the leaders, which continue to move: %w", err)
		}
		if remainingCount > 0 {
			fmt.Fprintf(standardError, "kalden: %d leaders are still outside rack %s; they move once its nodes can lead, see `kalden status`\n", remainingCount, leadingRack)
		}
		return printResult(command, response, func(output io.Writer) {
			fmt.Fprintf(output, "Preferred racks\t%s\n", describePreferredRacks(racks, leadingRack))
		})
	})
}

// waitForLeaders returns the result of countLeadersOutside once the count is zero or has stopped falling.
func waitForLeaders(ctx context.Context, admin kaldenv1.AdminClient, racks []string) (leadingRack string, remainingCount uint32, err error) {
	bar := newProgressBar(-1, "move leaders")
	defer bar.Close()
	lowestCount, progressTime := uint32(math.MaxUint32), time.Now()
	for {
		listed, err := admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
		if err != nil {
			return "", 0, err
		}
		if leadingRack, remainingCount = countLeadersOutside(listed.Nodes, racks); remainingCount < lowestCount {
			lowestCount, progressTime = remainingCount, time.Now()
		}
		if remainingCount == 0 || time.Since(progressTime) >= leaderProgressTimeout {
			return leadingRack, remainingCount, nil
		}
		bar.Describe(fmt.Sprintf("move leaders: %d left", remainingCount))
		wait.Sleep(ctx, nodePollInterval)
	}
}

// countLeadersOutside returns the first of racks that has a live and active node, and the number of leaders in other racks.
func countLeadersOutside(nodes []*kaldenv1.NodeInfo, racks []string) (leadingRack string, leaderCount uint32) {
	canLead, leaderCounts := make(map[string]bool), make(map[string]uint32)
	for _, node := range nodes {
		canLead[node.Rack] = canLead[node.Rack] || node.IsLive && node.State == "active"
		leaderCounts[node.Rack] += node.LeaderCount
		leaderCount += node.LeaderCount
	}
	for _, rack := range racks {
		if canLead[rack] {
			return rack, leaderCount - leaderCounts[rack]
		}
	}
	return "", 0
}

func describePreferredRacks(racks []string, leadingRack string) string {
	if len(racks) == 0 {
		return "none"
	}
	return strings.Join(racks, ", ") + "; leading: " + cmp.Or(leadingRack, "none")
}

func printPreferredRacks(output io.Writer, status *kaldenv1.ClusterStatus) {
	leadingRack := status.LeadingRack
	if status.IsPartial {
		leadingRack = "unknown"
	}
	if len(status.PreferredRacks) > 0 {
		fmt.Fprintf(output, "Preferred racks\t%s\n", describePreferredRacks(status.PreferredRacks, leadingRack))
	}
}
