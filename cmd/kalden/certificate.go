package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/internal/operations/provision"
)

func init() {
	rootCommand.AddCommand(newGroupCommand("certificate", "Maintain TLS certificates", newCertificateRenewCommand(), newRotateCACommand()))
}

func newCertificateRenewCommand() *cobra.Command {
	command := &cobra.Command{Use: "renew [NAME...]", Short: "Issue new TLS certificates to the named processes, or to all"}
	layout := addDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, names []string) error {
		return layout.Update(func(directory *provision.Directory) error {
			directories, err := directory.RenewCertificates(names)
			if err != nil {
				return err
			}
			return printResult(command, map[string]any{"directories": directories}, func(output io.Writer) {
				fmt.Fprintln(output, "Copy the .pem files of these directories to their servers; no restart is needed:")
				fmt.Fprintln(output, strings.Join(directories, "\n"))
			})
		})
	}
	return addJSONFlag(command)
}

type rotationStep struct {
	run func(*provision.Directory, provision.Authority) ([]string, error)
	// instruction is what the operator does with the changed files.
	instruction string
}

var rotationSteps = map[string]rotationStep{
	"trust":   {(*provision.Directory).TrustNextAuthority, "Copy these files to their servers and clients, and restart each of them before the step reissue:"},
	"reissue": {(*provision.Directory).ReissueCertificates, "Copy these files to their servers before the step drop; no restart is needed:"},
	"drop":    {(*provision.Directory).DropPreviousAuthority, "Copy these files to their servers and clients; each trusts the previous CA until it restarts:"},
}

func newRotateCACommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate-ca cluster|api trust|reissue|drop",
		Short: "Replace a certificate authority in three steps, without downtime",
		Long: "Replace a certificate authority without downtime. Complete each step on every server before the next:\n" +
			"  trust    creates a new CA, which processes and clients trust beside the old one after a restart\n" +
			"  reissue  renews the certificates of the processes with the new CA\n" +
			"  drop     ends the trust in the old CA, after a restart",
		Args: cobra.ExactArgs(2),
	}
	layout := addDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		authority := provision.Authority(args[0])
		if authority != provision.ClusterAuthority && authority != provision.APIAuthority {
			return fmt.Errorf(`authority=%q must be "cluster" or "api"`, authority)
		}
		step, isKnown := rotationSteps[args[1]]
		if !isKnown {
			return fmt.Errorf(`step=%q must be "trust", "reissue" or "drop"`, args[1])
		}
		return layout.Update(func(directory *provision.Directory) error {
			paths, err := step.run(directory, authority)
			if err != nil {
				return err
			}
			return printResult(command, map[string]any{"files": paths}, func(output io.Writer) {
				fmt.Fprintf(output, "%s\n%s\n", step.instruction, strings.Join(paths, "\n"))
			})
		})
	}
	return addJSONFlag(command)
}
