package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

// maxPrintedNameCount bounds a list of processes in a line of text.
const maxPrintedNameCount = 20

func init() {
	command := &cobra.Command{Use: "processes", Short: "List the version, certificate authorities and settings of all nodes and gateways", Args: cobra.NoArgs}
	rootCommand.AddCommand(newClientCommand(command, func(command *cobra.Command, _ []string, cluster *client.Client) error {
		listed, err := cluster.Admin.ListProcesses(command.Context(), &kaldenv1.ListProcessesRequest{})
		if err != nil {
			return err
		}
		return printResult(command, listed, func(output io.Writer) {
			fmt.Fprintln(output, "NAME\tKIND\tLIVE\tWIRE VERSION\tATTRIBUTES")
			for _, process := range listed.Processes {
				fmt.Fprintf(output, "%s\t%s\t%t\t%d\t", process.Name, process.Kind, process.IsLive, process.WireVersion)
				for _, attribute := range slices.Sorted(maps.Keys(process.Attributes)) {
					fmt.Fprintf(output, "%s=%s ", attribute, process.Attributes[attribute])
				}
				fmt.Fprintln(output)
			}
		})
	}))
}

func joinNames(names []string) string {
	if len(names) > maxPrintedNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxPrintedNameCount], ", "), len(names)-maxPrintedNameCount)
	}
	return strings.Join(names, ", ")
}

func printDifferences(output io.Writer, status *kaldenv1.ClusterStatus) {
	fmt.Fprintf(output, "Cluster version\t%d\n", status.ClusterVersion)
	for _, difference := range status.Differences {
		fmt.Fprintf(output, "Differs\t%s: %s is %s, expected %s\n", joinNames(difference.Processes), difference.Attribute, difference.Value, difference.ExpectedValue)
	}
}
