package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/server/gateway/admin"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
)

// trustDisksTimeout covers the gateway's waits for the absent nodes, also at a large timeout_scale.
const trustDisksTimeout = time.Minute

func init() { nodeCommand.AddCommand(newTrustDisksCommand(), newAcceptDataLossCommand()) }

func newTrustDisksCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "trust-disks", Short: "Confirm that no rebooted disk was restored from a copy, so that waiting ranges resume", Args: cobra.NoArgs,
		Long: "Confirm that no rebooted disk was restored from a copy, so that waiting ranges resume.\n\n" +
			"A rebooted node cannot tell its disk from an older image of it, so its ranges may wait for an absent node. After this command,\n" +
			"each range that has a majority resumes, and nothing is lost. If a disk was restored from a snapshot or an image, acknowledged\n" +
			"transfers can be lost. The confirmation covers only the nodes that run now, until their next reboot.",
	}
	return newClientCommand(command, func(command *cobra.Command, _ []string, cluster *client.Client) error {
		ctx, cancel := context.WithTimeout(command.Context(), trustDisksTimeout)
		defer cancel()
		response, err := cluster.Admin.TrustDisks(ctx, &kaldenv1.TrustDisksRequest{})
		if err == nil {
			err = printResult(command, response, func(output io.Writer) { printDiskTrust(output, response.Nodes) })
		}
		var refusedNames []string
		for _, node := range response.GetNodes() {
			if node.Result == recovery.DiskRefused {
				refusedNames = append(refusedNames, node.Node)
			}
		}
		if err == nil && len(refusedNames) > 0 {
			return fmt.Errorf("the data of %s may be a copy, and stays untrusted; `kalden status` shows whether ranges still wait", strings.Join(refusedNames, ", "))
		}
		return err
	})
}

func printDiskTrust(output io.Writer, nodes []*kaldenv1.DiskTrust) {
	fmt.Fprintln(output, "NODE\tRESULT\tREASON")
	for _, node := range nodes {
		fmt.Fprintf(output, "%s\t%s\t%s\n", node.Node, node.Result, node.Reason)
	}
}

func newAcceptDataLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "accept-data-loss NAME... [STOPPED_GATEWAY...]", Short: "Recover the ranges that wait for nodes without their data", Args: cobra.MinimumNArgs(1),
		Long: "Recover the ranges that wait for nodes without their data.\n\n" +
			"If no disk was restored from a copy, run `kalden node trust-disks` instead, which loses nothing.\n" +
			"An absent node's store is excluded forever, so start the node instead if its disk still exists. `kalden status` names\n" +
			"the nodes, and the command needs all that are absent. The ranges are completed as by `kalden range recover`, without its audit.\n" +
			"After any interruption, repeat the command.",
	}
	r := addRecoveryFlags(addKeyFlag(command))
	return newClientCommand(command, func(command *cobra.Command, arguments []string, cluster *client.Client) error {
		status, err := cluster.Admin.GetStatus(command.Context(), &kaldenv1.GetStatusRequest{})
		if err != nil {
			return err
		}
		if arguments, err = replaceAddresses(status.WaitingRanges, arguments, func() (*kaldenv1.RecoverRangesResponse, error) { return r.requestPlan(cluster, arguments) }); err != nil {
			return err
		}
		if servesWithoutNode(command.Context(), cluster, status, arguments[0]) {
			if err := r.requireNoLostRange(cluster, arguments); err != nil {
				return err
			}
			return printResult(command, &kaldenv1.RecoverRangesResponse{IsCompleted: true}, func(output io.Writer) {
				fmt.Fprintf(output, "Every range serves without %s, so there is no loss to accept. Nothing was changed.\n", arguments[0])
			})
		}
		lostNames, err := selectLostNames(status.WaitingRanges, arguments)
		if err != nil {
			return err
		}
		steps, err := r.newSteps(cluster, lostNames)
		if err != nil {
			return err
		}
		steps.ExpectsLoss = true
		return steps.Run()
	})
}

func (r rangeRecovery) requestPlan(cluster *client.Client, lostNames []string) (*kaldenv1.RecoverRangesResponse, error) {
	return r.runStep(cluster, gatewayStepTimeout, &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_PLAN, LostNodes: lostNames})
}

// replaceAddresses gives each node of arguments the form that it has in waits. Those have an address only until a replica of placement knows the name.
func replaceAddresses(waits []*kaldenv1.WaitingRanges, arguments []string, requestPlan func() (*kaldenv1.RecoverRangesResponse, error)) ([]string, error) {
	replaced, requestPlan := slices.Clone(arguments), sync.OnceValues(requestPlan)
	for index, argument := range arguments {
		isAwaited := slices.ContainsFunc(waits, func(wait *kaldenv1.WaitingRanges) bool { return wait.AwaitedNode == argument })
		if _, _, err := net.SplitHostPort(argument); err != nil || isAwaited || strings.Contains(argument, "://") {
			continue
		}
		plan, err := requestPlan()
		if err != nil {
			return nil, err
		}
		replaced[index] = cmp.Or(plan.NodeNames[argument], argument)
	}
	return replaced, nil
}

// requireNoLostRange asks the nodes themselves, because the status shows a wait only some seconds after their start.
func (r rangeRecovery) requireNoLostRange(cluster *client.Client, lostNames []string) error {
	plan, err := r.requestPlan(cluster, lostNames)
	if err == nil && len(plan.Ranges) > 0 {
		return fmt.Errorf("%d ranges wait for %s, which `kalden status` does not show yet; nothing was changed; repeat the command in a few seconds", len(plan.Ranges), strings.Join(lostNames, ", "))
	}
	return err
}

// servesWithoutNode reports whether the node name is down although every range serves, as after a completed recovery or with six voters.
func servesWithoutNode(ctx context.Context, cluster *client.Client, status *kaldenv1.ClusterStatus, name string) bool {
	if status.IsPartial || len(status.WaitingRanges) > 0 || status.UnavailableRangeCount > 0 {
		return false
	}
	listed, err := cluster.Admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
	return err == nil && slices.ContainsFunc(listed.Nodes, func(node *kaldenv1.NodeInfo) bool { return node.Name == name && !node.IsLive })
}

// selectLostNames omits the nodes in a repetition, which excludes no further store. The force of the oracle may still need the stopped gateways.
func selectLostNames(waits []*kaldenv1.WaitingRanges, arguments []string) ([]string, error) {
	_, err := admin.SelectAcceptedWaits(waits, arguments)
	if err == nil || !slices.ContainsFunc(waits, func(wait *kaldenv1.WaitingRanges) bool { return wait.Cause == "incomplete" }) {
		return arguments, err
	}
	return slices.DeleteFunc(slices.Clone(arguments[1:]), func(name string) bool {
		return slices.ContainsFunc(waits, func(wait *kaldenv1.WaitingRanges) bool { return wait.AwaitedNode == name })
	}), admin.RequireAbsentNodes(waits, arguments)
}
