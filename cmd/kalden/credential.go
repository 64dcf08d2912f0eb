package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

const credentialCopyHint = "Copy credentials.json from each gateway's directory to its server; gateways load it within a second."

func init() {
	rootCommand.AddCommand(newGroupCommand("credential", "Create, list and revoke client credentials",
		newCredentialCreateCommand(), newCredentialRevokeCommand(), newCredentialListCommand()))
}

func newCredentialCreateCommand() *cobra.Command {
	command := &cobra.Command{Use: "create NAME", Short: "Issue a token or client certificate, in a cluster file", Args: cobra.ExactArgs(1)}
	layout := addDirectoryFlag(command)
	identity := command.Flags().String("identity", "", "client identity, which scopes request keys (default NAME)")
	roleNames := command.Flags().StringSlice("roles", nil, "comma-separated roles: post, read, audit, backup, monitor, admin")
	useCertificate := command.Flags().Bool("certificate", false, "issue a client certificate instead of a token")
	cobra.CheckErr(command.MarkFlagRequired("roles"))
	command.RunE = func(command *cobra.Command, args []string) error {
		name := args[0]
		var roles []config.Role
		for _, roleName := range *roleNames {
			roles = append(roles, config.Role(strings.TrimSpace(roleName)))
		}
		err := layout.Update(func(directory *provision.Directory) error {
			return directory.CreateCredential(name, cmp.Or(*identity, name), roles, *useCertificate)
		})
		if err != nil {
			return err
		}
		clusterFile := layout.GetClusterFile(name)
		return printResult(command, map[string]string{"name": name, "cluster_file": clusterFile}, func(output io.Writer) {
			fmt.Fprintf(output, "Give the client the directory of %s\n%s\n", clusterFile, credentialCopyHint)
		})
	}
	return addJSONFlag(command)
}

func newCredentialRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke NAME", Short: "Stop accepting a credential", Args: cobra.ExactArgs(1)}
	layout := addDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		if err := layout.Update(func(directory *provision.Directory) error { return directory.RevokeCredential(args[0]) }); err != nil {
			return err
		}
		return printResult(command, map[string]string{"name": args[0]}, func(output io.Writer) {
			fmt.Fprintf(output, "Revoked %s.\n%s\n", args[0], credentialCopyHint)
		})
	}
	return addJSONFlag(command)
}

func newCredentialListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the accepted credentials", Args: cobra.NoArgs}
	layout := addDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		credentials, err := layout.ListCredentials()
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"credentials": credentials}, func(output io.Writer) {
			fmt.Fprintln(output, "NAME\tIDENTITY\tKIND\tROLES")
			for _, credential := range credentials {
				kind := "token"
				if credential.CertificateSHA256 != "" {
					kind = "certificate"
				}
				fmt.Fprintf(output, "%s\t%s\t%s\t%v\n", credential.Name, credential.Identity, kind, credential.Roles)
			}
		})
	}
	return addJSONFlag(command)
}
