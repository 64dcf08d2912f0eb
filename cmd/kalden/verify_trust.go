package main

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/mod/sumdb/tlog"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/witness"
	"github.com/kalden/kalden/internal/base/textfile"
)

// trustFlags name what a user trusts besides the bank's key. Each path may be empty.
type trustFlags struct{ checkpointPath, consistencyPath, policyPath string }

func addTrustFlags(command *cobra.Command) *trustFlags {
	flags := &trustFlags{}
	command.Flags().StringVar(&flags.checkpointPath, "checkpoint", "", "`FILE` with a checkpoint that you have kept, whose history the evidence must share")
	command.Flags().StringVar(&flags.consistencyPath, "consistency", "", "`FILE` from kalden evidence consistency, which links a receipt or a statement to --checkpoint")
	command.Flags().StringVar(&flags.policyPath, "witness-policy", "", "`FILE` that lists witnesses, a quorum of which must have cosigned the evidence")
	return flags
}

// trustSummary is the result of the checks that trustFlags select.
type trustSummary struct {
	Cosignatures []witness.Cosignature `json:"cosignatures,omitempty"`
	KeptTreeSize *uint64               `json:"kept_tree_size,string,omitempty"`
}

func (s trustSummary) printTrust(output io.Writer) {
	if s.KeptTreeSize != nil {
		fmt.Fprintf(output, "Kept checkpoint\tthe same history, at %d records\n", *s.KeptTreeSize)
	}
	for _, cosignature := range s.Cosignatures {
		fmt.Fprintf(output, "Cosigned\tby witness %q at %s\n", cosignature.Witness, cosignature.Time.Format(time.RFC3339))
	}
}

func (f *trustFlags) checkCosignatures(signedCheckpoint []byte) (summary trustSummary, _ error) {
	if f.policyPath == "" {
		return summary, nil
	}
	policy, err := readWitnessPolicy(f.policyPath)
	if err != nil {
		return summary, err
	}
	if summary.Cosignatures, err = policy.CheckQuorum(signedCheckpoint); err != nil {
		return summary, fmt.Errorf("NOT VERIFIED: %w (evidence has cosignatures only if it was fetched with --cosigned)", err)
	}
	return summary, nil
}

func (f *trustFlags) checkReceipt(receipt *evidence.Receipt, rootKey ed25519.PublicKey) (trustSummary, error) {
	summary, err := f.checkCosignatures(receipt.SignedCheckpoint)
	if err != nil || f.checkpointPath == "" && f.consistencyPath == "" {
		return summary, err
	}
	if f.checkpointPath == "" {
		return summary, fmt.Errorf("--consistency=%q needs --checkpoint", f.consistencyPath)
	}
	kept, err := readCheckpointOf(f.checkpointPath, rootKey)
	if err != nil {
		return summary, err
	}
	proof, err := f.readConsistencyProof(newProofRequest(kept, receipt.Checkpoint))
	if err != nil {
		return summary, err
	}
	if err := receipt.CheckAgainst(kept, proof); err != nil {
		return summary, fmt.Errorf("NOT VERIFIED: %w", err)
	}
	summary.KeptTreeSize = &kept.TreeSize
	return summary, nil
}

func (f *trustFlags) readConsistencyProof(sizes *kaldenv1.GetConsistencyProofRequest) (tlog.TreeProof, error) {
	if f.consistencyPath == "" {
		if sizes.OldTreeSize == 0 || sizes.OldTreeSize == sizes.NewTreeSize {
			return nil, nil
		}
		return nil, fmt.Errorf("the two checkpoints differ in size, so --consistency needs the output of `kalden evidence consistency` or of "+
			"GET /v1/checkpoint/consistency?old_tree_size=%d&new_tree_size=%d", sizes.OldTreeSize, sizes.NewTreeSize)
	}
	content, err := textfile.ReadFile(f.consistencyPath)
	if err != nil {
		return nil, err
	}
	var response consistencyResponse
	if err := json.Unmarshal(content, &response); err != nil {
		return nil, fmt.Errorf("--consistency=%q is not JSON with the field \"hashes\": %w", f.consistencyPath, err)
	}
	return evidence.DecodeTreeProof(response.Hashes)
}

// consistencyResponse is the JSON of a kaldenv1.ConsistencyProof.
type consistencyResponse struct {
	Hashes [][]byte `json:"hashes"`
}

func newProofRequest(first, second evidence.Checkpoint) *kaldenv1.GetConsistencyProofRequest {
	return &kaldenv1.GetConsistencyProofRequest{OldTreeSize: min(first.TreeSize, second.TreeSize), NewTreeSize: max(first.TreeSize, second.TreeSize)}
}

// readCheckpointOf returns the verified checkpoint in a file that holds a checkpoint, a receipt or a statement proof.
func readCheckpointOf(path string, rootKey ed25519.PublicKey) (checkpoint evidence.Checkpoint, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return checkpoint, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(textfile.NewReader(file), maxProofFileSize))
	if err != nil {
		return checkpoint, err
	}
	// The first JSON value of a statement proof has its receipt.
	var response struct{ Checkpoint, Receipt string }
	if json.NewDecoder(bytes.NewReader(content)).Decode(&response) == nil {
		content = []byte(cmp.Or(response.Checkpoint, response.Receipt))
	}
	content = normalizeLineEndings(content)
	if bytes.HasPrefix(content, []byte("c2sp.org/tlog-proof@")) {
		_, content, _ = bytes.Cut(content, []byte("\n\n"))
	}
	checkpoint, err = evidence.OpenCheckpoint(content, rootKey)
	if err != nil {
		return checkpoint, fmt.Errorf("file %q: %w", path, err)
	}
	return checkpoint, nil
}

func newConsistencyCommand() *cobra.Command {
	command := addKeyFlag(&cobra.Command{
		Use: "consistency FILE FILE", Short: "Print the proof that links two checkpoints, receipts or statement proofs, for `kalden verify --consistency`", Args: cobra.ExactArgs(2),
	})
	return newClientCommand(command, func(command *cobra.Command, args []string, cluster *client.Client) error {
		rootKey, err := readRootKey(command)
		if err != nil {
			return err
		}
		first, firstErr := readCheckpointOf(args[0], rootKey)
		second, secondErr := readCheckpointOf(args[1], rootKey)
		if err := errors.Join(firstErr, secondErr); err != nil {
			return err
		}
		proof, err := cluster.Evidence.GetConsistencyProof(command.Context(), newProofRequest(first, second))
		if err != nil {
			return err
		}
		return printResult(command, proof, func(output io.Writer) { _ = json.NewEncoder(output).Encode(consistencyResponse{proof.Hashes}) })
	})
}
