package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

func newRequestShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show KEY", Aliases: []string{"get", "lookup"}, Short: "Look up the outcome of a request key", Args: cobra.ExactArgs(1)}
	identity := command.Flags().String("identity", "", "the client identity that has sent the key; another one needs the role monitor (default: that of the credential)")
	return newClientCommand(command, func(command *cobra.Command, args []string, cluster *client.Client) error {
		result, err := cluster.Ledger.GetRequest(command.Context(), &kaldenv1.GetRequestRequest{RequestKey: args[0]})
		switch {
		case *identity != "" && *identity != result.GetIdentity():
			result, err = cluster.Admin.LookUpRequest(command.Context(), &kaldenv1.LookUpRequestRequest{Identity: *identity, RequestKey: args[0]})
		case *identity == "" && err == nil:
			err = refuseAmbiguousOwner(command.Context(), cluster, result)
		}
		if err != nil {
			return err
		}
		return printTransferResult(command, result)
	})
}

func newRequestCancelCommand() *cobra.Command {
	command := &cobra.Command{Use: "cancel KEY", Short: "Make the outcome of a request key final: the existing one, else CANCELLED", Args: cobra.ExactArgs(1)}
	identity := command.Flags().String("identity", "", "the client identity that has sent the key; the credential must have it")
	return newClientCommand(command, func(command *cobra.Command, args []string, cluster *client.Client) error {
		lookup, err := cluster.Ledger.GetRequest(command.Context(), &kaldenv1.GetRequestRequest{RequestKey: args[0]})
		switch {
		case err != nil:
		case *identity == "":
			err = refuseAmbiguousOwner(command.Context(), cluster, lookup)
		case *identity != lookup.Identity:
			err = fmt.Errorf("the credential has identity=%q, and cannot cancel a key of identity=%q: pass that client's cluster file as --cluster", lookup.Identity, *identity)
		}
		if err != nil {
			return err
		}
		result, err := cluster.Ledger.CancelRequest(command.Context(), &kaldenv1.CancelRequestRequest{RequestKey: args[0]})
		if err != nil {
			return err
		}
		return printTransferResult(command, result)
	})
}

// refuseAmbiguousOwner fails if an operator's own identity lacks the key of lookup, which another client may have sent.
// NOT_FOUND or CANCELLED would then be read as that client's outcome. An operator is a credential with the role monitor.
func refuseAmbiguousOwner(ctx context.Context, cluster *client.Client, lookup *kaldenv1.TransferResult) error {
	if lookup.Outcome != kaldenv1.Outcome_NOT_FOUND {
		return nil
	}
	overview, err := cluster.Admin.GetOverview(ctx, &kaldenv1.GetOverviewRequest{})
	if status.Code(err) == codes.PermissionDenied {
		return nil
	} else if err != nil {
		return fmt.Errorf("list the identities that may own request_key=%q, for lack of --identity: %w", lookup.RequestKey, err)
	}
	if others := slices.DeleteFunc(overview.Identities, func(identity string) bool { return identity == lookup.Identity }); len(others) > 0 {
		return fmt.Errorf("identity=%q has no request_key=%q, but each client has its own keys: name the one that has sent it with --identity. The others are %q. "+
			"Post or cancel the key only with a credential of that identity, or the transfer can be paid twice", lookup.Identity, lookup.RequestKey, others)
	}
	return nil
}
