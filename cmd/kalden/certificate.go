package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/membership"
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
	"trust":   {(*provision.Directory).TrustNextAuthority, "Copy these files to their servers and clients, and api-ca.crt also to load balancers and Prometheus. Restart each of them before the step reissue:"},
	"reissue": {(*provision.Directory).ReissueCertificates, "Copy these files to their servers before the step drop; no restart is needed:"},
	"drop":    {(*provision.Directory).DropPreviousAuthority, "Copy these files to their servers and clients; each trusts the previous CA until it restarts:"},
}

// checkRotationStep fails if stepName would cut off a process, by its last report. It leaves a step that
// is out of order to the directory, which refuses it.
func checkRotationStep(command *cobra.Command, layout provision.Layout, authority provision.Authority, stepName string) error {
	keyIDs, err := layout.ReadAuthorityKeyIDs(authority)
	isReissue := stepName == "reissue" && keyIDs.Next+keyIDs.Previous != ""
	isDrop := stepName == "drop" && keyIDs.Next == "" && keyIDs.Previous != ""
	if err != nil || !isReissue && !isDrop {
		return err
	}
	cluster, err := openDirectoryCluster(command, layout, false)
	if cluster == nil {
		return err
	}
	defer cluster.closeClient()
	newKeyID := cmp.Or(keyIDs.Next, keyIDs.Signing)
	format := fmt.Sprintf("these processes do not trust the new CA %s: %%s. Copy %s-ca.crt to each and restart it, or remove it", newKeyID, authority)
	if isDrop {
		format = fmt.Sprintf("these processes have no certificate of the new CA %s: %%s. Copy %s.pem to each and start it, or remove it", newKeyID, authority)
	}
	return cluster.requireNoProcess(command.Context(), format, func(process *kaldenv1.ProcessInfo) bool {
		if authority == provision.APIAuthority && process.Kind != "gateway" {
			return false
		}
		return !isTrusted(process, authority, newKeyID) || isDrop && process.Attributes[string(authority)+membership.IssuerSuffix] != newKeyID
	})
}

func newRotateCACommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate-ca cluster|api trust|reissue|drop",
		Short: "Replace a certificate authority in three steps, without downtime",
		Long: "Replace a certificate authority without downtime. A step is refused until every process has completed the one before:\n" +
			"  trust    creates a new CA, which processes and clients trust beside the old one after a restart\n" +
			"  reissue  renews the certificates of the processes with the new CA\n" +
			"  drop     ends the trust in the old CA, after a restart",
		Args: cobra.ExactArgs(2),
	}
	layout := addDirectoryFlag(command)
	addDirectoryClusterFlags(addUncheckedFlag(command))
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
			if err := checkRotationStep(command, *layout, authority, args[1]); err != nil {
				return err
			}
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
