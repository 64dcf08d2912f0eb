package main

import (
	"fmt"
	"io"
	"path"
	"strconv"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

func newActionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "actions", Short: "List the administrative actions in the signed log, the oldest first", Args: cobra.NoArgs}
	startNumber := command.Flags().Uint64("from-number", 1, "number of the first action to list")
	return newClientCommand(command, func(command *cobra.Command, _ []string, cluster *client.Client) error {
		listed := &kaldenv1.ListAdminActionsResponse{NextPageToken: strconv.FormatUint(max(*startNumber, 1), 10)}
		for listed.NextPageToken != "" {
			page, err := cluster.Evidence.ListAdminActions(command.Context(), &kaldenv1.ListAdminActionsRequest{PageToken: listed.NextPageToken})
			if err != nil {
				return err
			}
			listed.Actions, listed.NextPageToken, listed.PendingCount = append(listed.Actions, page.Actions...), page.NextPageToken, page.PendingCount
		}
		if listed.PendingCount > 0 {
			fmt.Fprintf(standardError, "kalden: the gateway that answered has %d more actions, which it records once they can commit\n", listed.PendingCount)
		}
		return printResult(command, listed, func(output io.Writer) {
			fmt.Fprintln(output, "NUMBER\tREQUESTED\tIDENTITY\tCREDENTIAL\tGATEWAY\tMETHOD\tPARAMETERS")
			for _, action := range listed.Actions {
				fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%s\t%s\t%s\n",
					action.Number, action.RequestTime, action.Identity, action.Credential, action.Gateway, path.Base(action.Method), action.Parameters)
			}
		})
	})
}
