package main

import (
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/witness"
	"github.com/kalden/kalden/internal/base/textfile"
	"github.com/kalden/kalden/internal/operations/cosigning"
)

func init() {
	rootCommand.AddCommand(newGroupCommand("witness", "Have independent witnesses cosign the checkpoints",
		newWitnessRunCommand(), newLogKeyCommand(), newWitnessDetachCommand()))
}

func readWitnessPolicy(path string) (*witness.Policy, error) {
	content, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	policy, err := witness.ParsePolicy(string(content))
	if err != nil {
		return nil, fmt.Errorf("witness policy %q: %w", path, err)
	}
	return policy, nil
}

func newWitnessRunCommand() *cobra.Command {
	command := addKeyFlag(&cobra.Command{
		Use:   "run POLICY_FILE",
		Short: "Submit each released checkpoint to the witnesses of a policy, until interrupted",
		Args:  cobra.ExactArgs(1),
	})
	interval := command.Flags().Duration("interval", 2*time.Second, "time between submissions")
	allowsFork := command.Flags().Bool("allow-fork", false, "submit the log of a cluster from \"kalden restore --allow-fork\", which replaces the original for good")
	return newClientCommand(command, func(command *cobra.Command, args []string, cluster *client.Client) (err error) {
		if *interval <= 0 {
			return fmt.Errorf("--interval=%s must be positive", *interval)
		}
		options := cosigning.Options{Service: kaldenv1.NewCosigningClient(cluster), Interval: *interval, Logger: slog.New(slog.NewJSONHandler(standardError, nil))}
		options.AllowsFork = *allowsFork
		if options.RootKey, err = readRootKey(command); err != nil {
			return err
		}
		if options.Policy, err = readWitnessPolicy(args[0]); err != nil {
			return err
		}
		submitter, err := cosigning.NewSubmitter(options)
		if err != nil {
			return fmt.Errorf("witness policy %q: %w", args[0], err)
		}
		submitter.Run(command.Context())
		return nil
	})
}

func newLogKeyCommand() *cobra.Command {
	command := addJSONFlag(&cobra.Command{
		Use: "log-key CHECKPOINT_KEY_FILE", Short: "Print the origin and the verifier key that a witness must be given", Args: cobra.ExactArgs(1),
	})
	command.RunE = func(command *cobra.Command, args []string) error {
		certificate, err := evidence.ReadCertificate(args[0])
		if err != nil {
			return err
		}
		if certificate.Purpose != evidence.PurposeCheckpoints {
			return fmt.Errorf("the key in %q signs %s, not checkpoints", args[0], certificate.Purpose)
		}
		origin, verifierKey := evidence.GetOrigin(certificate.RootKey), certificate.GetVerifierKey()
		return printResult(command, map[string]string{"origin": origin, "verifier_key": verifierKey}, func(output io.Writer) {
			fmt.Fprintf(output, "Origin\t%s\nVerifier key\t%s\n", origin, verifierKey)
		})
	}
	return command
}

func newWitnessDetachCommand() *cobra.Command {
	command := &cobra.Command{Use: "detach", Short: "Make the cluster forget its witnesses, after `kalden witness run` has stopped", Args: cobra.NoArgs}
	return newClientCommand(command, func(command *cobra.Command, _ []string, cluster *client.Client) error {
		response, err := kaldenv1.NewCosigningClient(cluster).DetachWitnesses(command.Context(), &kaldenv1.DetachWitnessesRequest{})
		if err != nil {
			return err
		}
		return printResult(command, response, func(output io.Writer) { fmt.Fprintln(output, "The cluster has no witnesses.") })
	})
}

func addCosignedFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool("cosigned", false, "use a checkpoint that a quorum of witnesses has cosigned")
	return command
}

func isCosignedRequested(command *cobra.Command) bool {
	isCosigned, _ := command.Flags().GetBool("cosigned") // It is false for a command without the flag.
	return isCosigned
}

func printCosigningStatus(output io.Writer, status *kaldenv1.CosigningStatus) {
	if status == nil {
		return
	}
	fmt.Fprintf(output, "Cosigned log\t%d records, %d ms behind\n", status.TreeSize, status.LagMs)
	for _, listed := range status.Witnesses {
		fmt.Fprintf(output, "Witness\t%q: %d records, %d ms behind", listed.Name, listed.TreeSize, listed.LagMs)
		if listed.Error != "" {
			fmt.Fprintf(output, ", last error %q", listed.Error)
		}
		fmt.Fprintln(output)
	}
}
