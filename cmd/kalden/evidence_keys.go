package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/durable"
)

func addRootKeyFlag(command *cobra.Command) *string {
	path := command.Flags().String("root-key", "", "file with the private root key")
	cobra.CheckErr(command.MarkFlagRequired("root-key"))
	return path
}

func newRotateKeyCommand() *cobra.Command {
	command := addJSONFlag(&cobra.Command{
		Use:   "rotate-key KEY_FILE --root-key FILE",
		Short: "Replace the key in a gateway's signing or checkpoint key file",
		Long: "Replace the key in a gateway's signing or checkpoint key file with a new one that the root key certifies.\n" +
			"This works offline. A gateway records the certificate in the log and uses the key when it next starts.",
		Args: cobra.ExactArgs(1),
	})
	rootKeyPath := addRootKeyFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		rootKey, err := evidence.ReadPrivateKey(*rootKeyPath)
		if err != nil {
			return err
		}
		previous, err := evidence.ReadCertificate(args[0])
		if err != nil {
			return err
		}
		if err := previous.CheckIssuer(evidence.GetPublicKey(rootKey)); err != nil {
			return fmt.Errorf("--root-key=%q: %w", *rootKeyPath, err)
		}
		if err := durable.WriteFile(getCertificatePath(*rootKeyPath, previous.GetKeyID()), evidence.EncodeCertificate(previous), 0o644); err != nil {
			fmt.Fprintf(standardError, "Warning: if no gateway has started with key %s, its revocation needs a copy of the previous key file: %v\n", previous.GetKeyID(), err)
		}
		name := previous.Name
		if previous.Purpose == evidence.PurposeCheckpoints {
			name = evidence.AttestingKeyName
		}
		signer := evidence.CertifyKey(rootKey, evidence.GenerateKey(), previous.Purpose, name)
		if err := durable.WriteFile(args[0], evidence.EncodeSigner(signer), 0o600); err != nil {
			return fmt.Errorf("write key file: %w", err)
		}
		summary := struct {
			KeyID         evidence.KeyID `json:"key_id,string"`
			PreviousKeyID evidence.KeyID `json:"previous_key_id,string"`
		}{signer.GetKeyID(), previous.GetKeyID()}
		return printResult(command, summary, func(output io.Writer) {
			fmt.Fprintf(output, "%s now holds key %s. Restart each gateway that reads it, then run:\n", args[0], summary.KeyID)
			fmt.Fprintf(output, "  kalden evidence revoke-key %s --root-key %s\n", summary.PreviousKeyID, *rootKeyPath)
			if previous.Purpose == evidence.PurposeCheckpoints {
				fmt.Fprintf(output, "Before the restart, give any witnesses this verifier key:\n  %s\n", signer.GetCertificate().GetVerifierKey())
			}
		})
	}
	return command
}

func newRevokeKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke-key KEY_ID|KEY_FILE --root-key FILE",
		Short: "Record the revocation of a signing or checkpoint key",
		Long: "Record the revocation of a signing or checkpoint key in the log. Earlier records stay valid. A gateway that\n" +
			"still has the key stops using it. The root key signs the revocation locally and is not sent.",
		Args: cobra.ExactArgs(1),
	}
	rootKeyPath := addRootKeyFlag(command)
	endorsedTimestamp := command.Flags().Uint64("endorse-until", 0,
		"instead state that the records of a key that an earlier release revoked are genuine, up to this commit timestamp")
	return newClientCommand(command, func(command *cobra.Command, args []string, cluster *client.Client) error {
		rootKey, err := evidence.ReadPrivateKey(*rootKeyPath)
		if err != nil {
			return err
		}
		certificate, isInLog, err := findCertificate(command.Context(), cluster, args[0], *rootKeyPath)
		if err != nil {
			return err
		}
		if err := certificate.CheckIssuer(evidence.GetPublicKey(rootKey)); err != nil {
			return fmt.Errorf("--root-key=%q: %w", *rootKeyPath, err)
		}
		change, outcome := evidence.RevokeKey(rootKey, certificate), "was revoked"
		if command.Flags().Changed("endorse-until") {
			change, outcome = evidence.EndorseRecords(rootKey, certificate, *endorsedTimestamp), "had its records endorsed"
		}
		request := &kaldenv1.RevokeSigningKeyRequest{Revocation: change.AppendBody(nil)}
		if !isInLog {
			request.Certificate = certificate.AppendBody(nil)
		}
		response, err := cluster.Evidence.RevokeSigningKey(command.Context(), request)
		if err != nil {
			return err
		}
		return printResult(command, response, func(output io.Writer) {
			fmt.Fprintf(output, "Key %s (%q, signs %s) %s at %s.\n", certificate.GetKeyID(), certificate.Name, certificate.Purpose, outcome, formatTimestamp(response.CommitTimestamp))
		})
	})
}

// getCertificatePath returns the file in which rotate-key keeps the certificate of a replaced key.
func getCertificatePath(rootKeyPath string, keyID evidence.KeyID) string {
	return filepath.Join(filepath.Dir(rootKeyPath), fmt.Sprintf("replaced-key-%s.crt", keyID))
}

// findCertificate takes the ID or the file of a key. The log lacks the certificate of a key with which no gateway has started.
func findCertificate(ctx context.Context, cluster *client.Client, argument, rootKeyPath string) (certificate *evidence.KeyChange, isInLog bool, _ error) {
	keyID, err := evidence.ParseKeyID(argument)
	if err != nil {
		var fileErr error
		if certificate, fileErr = evidence.ReadCertificate(argument); fileErr != nil {
			return nil, false, fmt.Errorf("%w, and is no key file: %w", err, fileErr)
		}
		keyID = certificate.GetKeyID()
	}
	switch key, err := cluster.Evidence.GetSigningKey(ctx, &kaldenv1.GetSigningKeyRequest{KeyId: keyID.String()}); {
	case err == nil:
		if certificate, err = evidence.ParseKeyChange(key.Certificate); err != nil {
			return nil, false, err
		}
		isInLog = true
	case status.Code(err) != codes.NotFound:
		return nil, false, err
	case certificate == nil:
		var fileErr error
		if certificate, fileErr = evidence.ReadCertificate(getCertificatePath(rootKeyPath, keyID)); fileErr != nil {
			return nil, false, fmt.Errorf("%w; if no gateway has started with that key, give its key file instead of the ID", err)
		}
	}
	if certificate.GetKeyID() != keyID {
		return nil, false, fmt.Errorf("the certificate is that of key %s, expected %s", certificate.GetKeyID(), keyID)
	}
	return certificate, isInLog, nil
}
