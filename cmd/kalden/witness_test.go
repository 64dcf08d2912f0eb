//go:build litewitness

package main

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	formatsnote "github.com/transparency-dev/formats/note"
	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
	"golang.org/x/mod/sumdb/note"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

func startLoggedProcess(t *testing.T, name string, command ...string) *devcluster.Process {
	process := &devcluster.Process{Name: name, LogFile: filepath.Join(t.TempDir(), "log"), Command: command}
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		if process.Kill(); t.Failed() {
			t.Logf("log of %s:\n%s", name, readTextFile(t, process.LogFile))
		}
	})
	return process
}

func formatWitnessLine(t *testing.T, name, url string) string {
	key, err := note.NewEd25519VerifierKey("witness.example/"+name, evidence.GetPublicKey(evidence.DeriveKey(name)))
	require.NoError(t, err)
	key, err = formatsnote.VKeyToCosignatureV1(key)
	require.NoError(t, err)
	return fmt.Sprintf("witness %s %s %s\n", name, key, url)
}

// serveAgent serves key with the SSH agent protocol, from which litewitness takes it.
func serveAgent(t *testing.T, key ed25519.PrivateKey) (socketPath, fingerprint string) {
	keyring := agent.NewKeyring()
	require.NoError(t, keyring.Add(agent.AddedKey{PrivateKey: key}))
	listener, err := net.Listen("unix", filepath.Join(t.TempDir(), "agent"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go agent.ServeAgent(keyring, connection) //nolint:errcheck // It ends with the witness.
		}
	}()
	publicKey, err := ssh.NewPublicKey(key.Public())
	require.NoError(t, err)
	return listener.Addr().String(), ssh.FingerprintSHA256(publicKey)
}

// litewitness is the path of a running witness's database.
type litewitness string

func startLitewitness(t *testing.T, name string) (_ litewitness, policyLine string) {
	// Nothing else uses this loopback address, so the port stays free.
	listener, err := net.Listen("tcp", "127.0.0.19:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	database, address := filepath.Join(t.TempDir(), "witness.db"), listener.Addr().String()
	socketPath, fingerprint := serveAgent(t, evidence.DeriveKey(name))
	process := startLoggedProcess(t, name, "litewitness", "-db", database, "-name", "witness.example/"+name, "-ssh-agent", socketPath, "-key", fingerprint, "-listen", address)
	waitUntil(t, "the witness listens", func() bool { return strings.Contains(readTextFile(t, process.LogFile), "listening") })
	return litewitness(database), formatWitnessLine(t, name, "http://"+address)
}

func (w litewitness) runControl(t *testing.T, action string, args ...string) string {
	output, err := exec.CommandContext(t.Context(), "witnessctl", append([]string{action, "-db", string(w)}, args...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// witnessedBank is a ledger whose quorum is two real witnesses. A third accepts requests and never answers.
type witnessedBank struct {
	*testing.T
	witnesses                        []litewitness
	witnessLines, policyPath         string
	keyFlag, rootKeyFlag, policyFlag string

	cluster   *devcluster.Cluster
	submitter *devcluster.Process
}

func (b *witnessedBank) getLayout() provision.Layout {
	return provision.Layout(filepath.Dir(b.cluster.GetClusterFile()))
}

func (b *witnessedBank) getCheckpointKeyPath() string {
	return filepath.Join(b.getLayout().GetGatewayDirectory("gateway-1"), "checkpoint.key")
}

func (b *witnessedBank) startSubmitter(allowsFork bool) {
	b.submitter = startLoggedProcess(b.T, "submitter", devclustertest.GetBinary(b.T), "witness", "run", b.policyPath,
		"--interval=200ms", fmt.Sprint("--allow-fork=", allowsFork), "--cluster", b.getLayout().GetClusterFile("submitter"))
}

func (b *witnessedBank) waitForStatus(expected string) {
	waitUntil(b.T, "the status has "+expected, func() bool { return strings.Contains(runKalden(b.T, "status"), expected) })
}

// registerCheckpointKey waits until the status names the key that the witnesses lack, and gives it to them.
func (b *witnessedBank) registerCheckpointKey() {
	key := runKaldenJSON(b.T, "witness", "log-key", b.getCheckpointKeyPath())
	b.waitForStatus("ask its operator to add " + key["verifier_key"].(string))
	for _, witness := range b.witnesses {
		if witness.runControl(b.T, "list-logs") == "" {
			witness.runControl(b.T, "add-log", "-origin", key["origin"].(string))
		}
		witness.runControl(b.T, "add-key", "-origin", key["origin"].(string), "-key", key["verifier_key"].(string))
	}
}

func (b *witnessedBank) postTransfer() (transferID string) {
	return runKaldenJSON(b.T, "transfer", "funding", "alice", "1", "EUR")["transfer_id"].(string)
}

// verifyNewReceipt requires the quorum on the receipt of a new transfer, and the history of the checkpoint in keptPath.
func (b *witnessedBank) verifyNewReceipt(keptPath string) (receiptPath string) {
	receiptPath = writeTemporaryFile(b.T, runKalden(b.T, "evidence", "receipt", b.postTransfer(), "--cosigned"))
	proofPath := writeTemporaryFile(b.T, runKalden(b.T, "evidence", "consistency", keptPath, receiptPath))
	output := runKalden(b.T, "verify", receiptPath, b.keyFlag, b.policyFlag, "--checkpoint", keptPath, "--consistency", proofPath)
	for _, expected := range []string{`witness "first"`, `witness "second"`, "the same history"} {
		require.Contains(b, output, expected)
	}
	return receiptPath
}

// restoreCluster replaces the cluster by one from the backup in location.
func (b *witnessedBank) restoreCluster(location string, flags ...string) {
	b.submitter.Kill()
	b.cluster.Stop()
	directory := filepath.Join(b.TempDir(), "restored")
	runKalden(b.T, append([]string{"restore", location, b.rootKeyFlag, "--directory", directory, "--assume-stopped",
		"--node=node-1,a," + b.cluster.Nodes[0].Address, "--gateway=gateway-1," + b.cluster.Gateways[0].Address}, flags...)...)
	b.cluster = devclustertest.Start(b.T, devcluster.Options{Directory: directory})
	selectCluster(b.T, b.cluster.GetClusterFile())
	b.startSubmitter(slices.Contains(flags, "--allow-fork"))
	b.registerCheckpointKey()
}

func newWitnessedBank(t *testing.T) *witnessedBank {
	b := &witnessedBank{T: t, cluster: devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})}
	selectCluster(t, b.cluster.GetClusterFile())
	settings, err := config.LoadCluster(b.cluster.GetClusterFile())
	require.NoError(t, err)
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	}))
	t.Cleanup(silent.Close)
	b.witnessLines = formatWitnessLine(t, "silent", silent.URL)
	for _, name := range []string{"first", "second"} {
		witness, line := startLitewitness(t, name)
		b.witnesses, b.witnessLines = append(b.witnesses, witness), b.witnessLines+line
	}
	b.policyPath = writeTemporaryFile(t, b.witnessLines+"group majority 2 first second silent\nquorum majority\n")
	b.keyFlag, b.rootKeyFlag, b.policyFlag = "--key="+settings.EvidenceKeyFile, "--root-key="+settings.EvidenceRootKeyFile, "--witness-policy="+b.policyPath
	runKalden(t, "credential", "create", "submitter", "--directory", string(b.getLayout()), "--roles=witness")
	runKalden(t, "account", "open", "funding", "--currency=EUR", "--allow-negative")
	runKalden(t, "account", "open", "alice", "--currency=EUR")
	return b
}

func TestRotationRestoreAndForkWithLitewitness(t *testing.T) {
	b := newWitnessedBank(t)
	attachedBackup, oldBackup := t.TempDir(), t.TempDir()
	killBackup := startBackup(t, []string{attachedBackup})
	keptPath := writeTemporaryFile(t, runKalden(t, "evidence", "checkpoint"))
	requireKaldenFailure(t, "no witness cosigns this log", "evidence", "checkpoint", "--cosigned")
	b.startSubmitter(false)
	b.registerCheckpointKey()
	firstReceiptPath := b.verifyNewReceipt(keptPath)
	runKalden(t, "backup", "run", "--once", oldBackup)

	// Neither evidence without cosignatures nor a stricter policy passes.
	const noQuorum = "NOT VERIFIED: the checkpoint has valid cosignatures"
	requireKaldenFailure(t, noQuorum, "verify", writeTemporaryFile(t, runKalden(t, "evidence", "receipt", b.postTransfer())), b.keyFlag, b.policyFlag)
	requireKaldenFailure(t, noQuorum, "verify", oldBackup, b.keyFlag, b.policyFlag)
	unanimousPath := writeTemporaryFile(t, b.witnessLines+"group everyone all first second silent\nquorum everyone\n")
	requireKaldenFailure(t, noQuorum, "verify", firstReceiptPath, b.keyFlag, "--witness-policy", unanimousPath)

	previousKeyID := runKaldenJSON(t, "evidence", "rotate-key", b.getCheckpointKeyPath(), b.rootKeyFlag)["previous_key_id"].(string)
	require.NoError(t, b.cluster.Gateways[0].Restart())
	require.NoError(t, b.cluster.WaitUntilReady(t.Context()))
	b.registerCheckpointKey()
	runKalden(t, "evidence", "revoke-key", previousKeyID, b.rootKeyFlag)
	rotatedReceiptPath := b.verifyNewReceipt(firstReceiptPath)

	// This transfer is sealed and then lost. A witness that had seen it would never cosign the restored log.
	killBackup()
	b.postTransfer()
	runKalden(t, "backup", "run", "--once", t.TempDir())
	requireKaldenFailure(t, "backup is behind", "evidence", "checkpoint", "--timeout=1s")
	b.restoreCluster(attachedBackup)
	restoredReceiptPath := b.verifyNewReceipt(rotatedReceiptPath)
	exportDirectory := t.TempDir()
	runKalden(t, "evidence", "export", "--cosigned", "--output", exportDirectory)
	require.Len(t, runKaldenJSON(t, "verify", exportDirectory, b.keyFlag, b.policyFlag, "--checkpoint", keptPath)["cosignatures"], 2)
	statementPath := filepath.Join(t.TempDir(), "statement")
	runKalden(t, "evidence", "publish-state")
	runKalden(t, "statement", "alice", "--proof", statementPath, "--cosigned")
	statementProofPath := writeTemporaryFile(t, runKalden(t, "evidence", "consistency", statementPath, keptPath))
	require.Contains(t, runKalden(t, "verify", statementPath, b.keyFlag, b.policyFlag, "--checkpoint", keptPath, "--consistency", statementProofPath), `witness "first"`)
	requireKaldenFailure(t, noQuorum, "verify", statementPath, b.keyFlag, "--witness-policy", unanimousPath)
	witnessedLog := b.witnesses[0].runControl(t, "list-logs")

	// The fork is refused while it is shorter than the witnessed log, and also once it is longer.
	b.restoreCluster(oldBackup, "--allow-fork")
	b.waitForStatus("cosigned a different history: its tree_size=")
	for range gjson.Get(witnessedLog, "size").Int() {
		b.postTransfer()
	}
	b.waitForStatus(`cosigned a different history"`)
	require.Equal(t, gjson.Get(witnessedLog, "root_hash").String(), gjson.Get(b.witnesses[0].runControl(t, "list-logs"), "root_hash").String())
	forkedID := b.postTransfer()
	forkedReceiptPath := writeTemporaryFile(t, runKalden(t, "evidence", "receipt", forkedID))
	requireKaldenFailure(t, "no quorum of witnesses", "evidence", "receipt", forkedID, "--cosigned", "--timeout=1s")
	proofPath := writeTemporaryFile(t, runKalden(t, "evidence", "consistency", restoredReceiptPath, forkedReceiptPath))
	requireKaldenFailure(t, "history was rewritten", "verify", forkedReceiptPath, b.keyFlag, "--checkpoint", restoredReceiptPath, "--consistency", proofPath)

	b.submitter.Kill()
	runKalden(t, "witness", "detach")
	require.NotContains(t, runKalden(t, "status"), "Witness")
}
