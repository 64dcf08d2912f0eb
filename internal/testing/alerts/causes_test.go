//go:build promtool

package alerts

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/network/relay"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/replication/storage"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/testing/faults/instrument"
)

const (
	day            = 24 * time.Hour
	credentialName = "payments"
)

// startBackup runs `kalden backup run`, and waits until it has attached.
func (f *fixture) startBackup() (killBackup func()) {
	directory := f.t.TempDir()
	writer := &devcluster.Process{Name: "backup", LogFile: filepath.Join(directory, "log"), Command: []string{
		devclustertest.GetBinary(f.t), "backup", "run", filepath.Join(directory, "backup"), "--cluster", f.GetClusterFile(),
	}}
	require.NoError(f.t, writer.Start())
	f.t.Cleanup(writer.Kill)
	f.waitUntilAbove("kalden_cluster_backup_lag_seconds", 0)
	return writer.Kill
}

func (f *fixture) waitUntilAbove(metricName string, limit float64) {
	f.waitForScrape(func(current scrape) bool { return current.getValue(metricName, f.Gateways[0]) > limit })
}

// stopBackup lets the lag pass the rule's threshold in real time, and then restarts a gateway,
// which has therefore never seen the backup run.
func (f *fixture) stopBackup() {
	f.startBackup()()
	f.postTransfers(10)
	f.waitUntilAbove("kalden_cluster_backup_lag_seconds", 30)
	require.NoError(f.t, f.Gateways[1].Restart())
	f.waitUntilHealthy()
}

// startSilentWitness submits checkpoints to a witness that never answers, during transfers. No alert about
// transfers or sealing may fire.
func (f *fixture) startSilentWitness() {
	listener, err := new(net.ListenConfig).Listen(f.t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, listener.Close()) })
	_, key, err := note.GenerateKey(rand.Reader, "silent")
	require.NoError(f.t, err)
	policyPath := filepath.Join(f.t.TempDir(), "policy")
	require.NoError(f.t, os.WriteFile(policyPath, fmt.Appendf(nil, "witness silent %s http://%s\nquorum silent\n", key, listener.Addr()), config.PublicMode))
	submitter := &devcluster.Process{Name: "submitter", LogFile: policyPath + ".log", Command: []string{
		devclustertest.GetBinary(f.t), "witness", "run", policyPath, "--cluster", f.GetClusterFile(),
	}}
	require.NoError(f.t, submitter.Start())
	f.t.Cleanup(submitter.Kill)
	f.waitUntilAbove("kalden_cluster_cosigning_lag_seconds", 30)
	f.startTransfers()
}

func (f *fixture) postTransfers(transferCount int) {
	var transfers []*kaldenv1.TransferRequest
	for range transferCount {
		transfers = append(transfers, &kaldenv1.TransferRequest{RequestKey: rand.Text(), Postings: []*kaldenv1.Posting{
			{DebitAccountId: getAccountID(1), CreditAccountId: getAccountID(2), Amount: 1, Currency: "EUR"},
		}})
	}
	devclustertest.OpenClient(f.t, f.Cluster).PostTransfers(f.t.Context(), transfers)
}

// isolateGateway restarts gateway with one seed, which never answers.
func (f *fixture) isolateGateway(gateway *devcluster.Process) {
	listener, err := new(net.ListenConfig).Listen(f.t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, listener.Close()) })
	path := provision.GetConfigFile(f.layout.GetGatewayDirectory(gateway.Name))
	settings, err := config.LoadGateway(path)
	require.NoError(f.t, err)
	settings.Seeds = []string{listener.Addr().String()}
	require.NoError(f.t, config.WriteJSON(path, settings, config.PublicMode))
	gateway.Kill()
	require.NoError(f.t, os.RemoveAll(settings.StateFile)) // It holds further seeds.
	require.NoError(f.t, gateway.Start())
	f.waitForScrape(func(current scrape) bool { return current.getValue("up", gateway) == 1 })
}

// delayGatewayLinks delays what the second gateway sends to nodes, under load.
func (f *fixture) delayGatewayLinks(nodes ...*devcluster.Process) {
	gateway := f.Gateways[1]
	state := instrument.State{PIDs: map[string]int{gateway.Name: gateway.GetPID()}, Addresses: map[string]string{}}
	for _, node := range nodes {
		state.Addresses[node.Address] = node.Name
		state.Links = append(state.Links, instrument.LinkFault{From: gateway.Name, To: node.Name, Impairment: relay.Impairment{Delay: 60 * time.Millisecond}})
	}
	require.NoError(f.t, config.WriteJSON(f.GetFaultsFile(), state, config.PublicMode))
	f.startTransfers()
}

// delayPurges restarts the nodes with passes that begin at once and do not end.
func (f *fixture) delayPurges() {
	for _, node := range f.Nodes {
		path := provision.GetConfigFile(f.layout.GetNodeDirectory(node.Name))
		settings, err := config.LoadNode(path)
		require.NoError(f.t, err)
		settings.Archive = config.Archive{PeriodDuration: config.Duration(time.Millisecond), PurgeDelay: config.Duration(day)}
		require.NoError(f.t, config.WriteJSON(path, settings, config.PublicMode))
		require.NoError(f.t, node.Restart())
	}
	f.waitUntilHealthy()
	f.waitUntilAbove("kalden_cluster_archive_pass_age_seconds", 0)
}

// waitForSixVoters waits until every range has six replicas and none moves.
func (f *fixture) waitForSixVoters() {
	admin := devclustertest.OpenClient(f.t, f.Cluster).Admin
	require.NoError(f.t, wait.PollUntilSuccess(f.t.Context(), 100*time.Millisecond, testTimeout, func() error {
		page, err := admin.ListRanges(f.t.Context(), &kaldenv1.ListRangesRequest{})
		for _, info := range page.GetRanges() {
			if len(info.Replicas) != 6 {
				return fmt.Errorf("a range of table=%s has replicas=%v, expected six", info.Table, info.Replicas)
			}
		}
		return err
	}))
}

// killRequestRange kills two voters of a request range and then restarts the gateways, which leaves
// locks whose primary is unreachable. The evidence tail and the journal keep their majorities.
func (f *fixture) killRequestRange() {
	api := devclustertest.OpenClient(f.t, f.Cluster)
	// Until its certificates are sealed, a restarted gateway needs their request rows: TestKnownBugGatewayWithUnsealedCertificatesStaysUnready.
	require.NoError(f.t, wait.PollUntilSuccess(f.t.Context(), time.Millisecond, testTimeout, func() error {
		_, err := api.Evidence.GetCheckpoint(f.t.Context(), &kaldenv1.GetCheckpointRequest{Wait: true})
		return err
	}))
	page, err := api.Admin.ListRanges(f.t.Context(), &kaldenv1.ListRangesRequest{})
	require.NoError(f.t, err)
	var pair []string
	for _, info := range page.Ranges {
		for index := range info.Replicas {
			candidate := []string{info.Replicas[index], info.Replicas[(index+1)%len(info.Replicas)]}
			if info.Table == "request" && !slices.ContainsFunc(page.Ranges, func(other *kaldenv1.RangeInfo) bool {
				return (other.Table == "evidence" || other.Table == "journal") &&
					slices.Contains(other.Replicas, candidate[0]) && slices.Contains(other.Replicas, candidate[1])
			}) {
				pair = candidate
			}
		}
	}
	require.NotEmpty(f.t, pair, "ranges=%v", page.Ranges)
	devcluster.KillProcesses([]*devcluster.Process{f.FindProcess(pair[0]), f.FindProcess(pair[1])})
	require.NoError(f.t, wait.PollUntilSuccess(f.t.Context(), time.Millisecond, testTimeout, f.createOrphanLocks))
	f.startTransfers()
}

// createOrphanLocks restarts the gateways during transfers. It returns an error if no lock reaches
// minOrphanAge, which happens if no attempt held a lock at the restart.
func (f *fixture) createOrphanLocks() error {
	const minOrphanAge = 5 * time.Second
	for index := range 100 {
		f.background.Go(func() { f.postTransfer(f.Gateways[0], index) })
	}
	time.Sleep(500 * time.Millisecond) // A coordinator that lives until an attempt's timeout removes its locks.
	for _, gateway := range f.Gateways {
		require.NoError(f.t, gateway.Restart())
	}
	return wait.PollUntilSuccess(f.t.Context(), 200*time.Millisecond, 3*minOrphanAge, func() error {
		if age := f.scrapeProcesses().getValue("kalden_cluster_oldest_lock_age_seconds", f.Gateways[0]); age < minOrphanAge.Seconds() {
			return fmt.Errorf("oldest_lock_age_seconds=%v, expected at least %v", age, minOrphanAge.Seconds())
		}
		return nil
	})
}

// pauseNodesInTurn pauses one node at a time for long enough that it loses its leaders.
func (f *fixture) pauseNodesInTurn() {
	// Client traffic selects the short failure-detection intervals.
	f.repeatCall(10*time.Millisecond, func(index int) {
		_, _ = f.sendRequest("https://"+f.Gateways[0].Address+"/v1/accounts/"+getAccountID(index), f.token, "")
	})
	f.repeatCall(1700*time.Millisecond, func(index int) {
		node := f.Nodes[index%len(f.Nodes)]
		assert.NoError(f.t, node.Pause())
		time.Sleep(500 * time.Millisecond)
		assert.NoError(f.t, node.Resume())
	})
}

func getRowDirectory(node *devcluster.Process) string {
	return filepath.Join(node.DataDirectory, "store", "rows")
}

func (f *fixture) killAfterFlush(node *devcluster.Process) {
	f.postTransfers(5000) // These exceed the write-back buffers.
	f.waitForScrape(func(current scrape) bool { return current.getValue("kalden_node_flushes_total", node) > 1 })
	node.Kill()
}

// flipRowBit damages the largest sstable of the first node.
func (f *fixture) flipRowBit() {
	node := f.Nodes[0]
	f.killAfterFlush(node)
	paths, err := filepath.Glob(filepath.Join(getRowDirectory(node), "*.sst"))
	require.NoError(f.t, err)
	var largest []byte
	var largestPath string
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(f.t, err)
		if len(content) > len(largest) {
			largest, largestPath = content, path
		}
	}
	require.NotEmpty(f.t, largest)
	largest[len(largest)/4] ^= 1
	require.NoError(f.t, os.WriteFile(largestPath, largest, config.PublicMode))
	require.NoError(f.t, node.Start())
	f.waitForScrape(func(current scrape) bool { return current.getValue("kalden_node_damaged_replicas_total", node) > 0 })
}

// storeMalformedRow gives the first node what a programming error would: an account row with a
// valid checksum that cannot be decoded.
func (f *fixture) storeMalformedRow() {
	node := f.Nodes[0]
	f.killAfterFlush(node)
	engine, err := storage.Open(storage.Options{FS: vfs.Default, Directory: getRowDirectory(node), CacheBytes: 1 << 20})
	require.NoError(f.t, err)
	rows := engine.OpenRange(keyspace.TableAccount.GetStartKey(), keyspace.TableAccount.GetEndKey())
	rows.Set(storage.ColumnData, keyspace.AppendAccountKey(nil, getAccountID(1)), []byte{0})
	flush := engine.BeginFlush([]*storage.Range{rows}, nil)
	require.NoError(f.t, flush.Write())
	flush.Finish()
	require.NoError(f.t, engine.Close())
	require.NoError(f.t, node.Start())
	f.postTransfers(10)
}

func (f *fixture) createCredential(useCertificate bool) client.Options {
	require.NoError(f.t, f.layout.Update(func(directory *provision.Directory) error {
		return directory.CreateCredential(credentialName, credentialName, []config.Role{config.RoleRead}, useCertificate)
	}))
	options, err := client.LoadOptions(f.layout.GetClusterFile(credentialName))
	require.NoError(f.t, err)
	return options
}

func (f *fixture) callWithRevokedToken() {
	options := f.createCredential(false)
	require.NoError(f.t, f.layout.Update(func(directory *provision.Directory) error { return directory.RevokeCredential(credentialName) }))
	f.repeatCall(250*time.Millisecond, func(index int) {
		_, _ = f.sendRequest(options.URLs[0]+"/v1/accounts/"+getAccountID(index), options.Token, "")
	})
}

// reissueCertificate replaces the certificate of authority in directory by one that expires after validity.
func (f *fixture) reissueCertificate(authority, directory string, validity time.Duration) *x509.Certificate {
	loadPair := func(path string) tls.Certificate {
		pair, err := tls.LoadX509KeyPair(path, path)
		require.NoError(f.t, err)
		return pair
	}
	path := filepath.Join(directory, authority+".pem")
	pair, issuer := loadPair(path), loadPair(filepath.Join(string(f.layout), "operator", authority+"-ca.pem"))
	pair.Leaf.NotAfter = time.Now().Add(validity)
	encoded, err := x509.CreateCertificate(rand.Reader, pair.Leaf, issuer.Leaf, pair.Leaf.PublicKey, issuer.PrivateKey)
	require.NoError(f.t, err)
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	require.NoError(f.t, err)
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	require.NoError(f.t, durable.WriteFile(path, content, config.SecretMode))
	return loadPair(path).Leaf
}

// createClientCertificate makes the gateways accept a certificate that expires after validity.
func (f *fixture) createClientCertificate(validity time.Duration) {
	certificate := f.reissueCertificate("api", filepath.Dir(f.createCredential(true).CertificateFile), validity)
	file, err := f.layout.ReadCredentials()
	require.NoError(f.t, err)
	credential := &file.Credentials[slices.IndexFunc(file.Credentials, func(c config.Credential) bool { return c.Name == credentialName })]
	credential.CertificateSHA256, credential.CertificateExpiry = config.GetDigest(certificate.Raw), certificate.NotAfter
	for _, gateway := range f.Gateways {
		require.NoError(f.t, config.WriteJSON(filepath.Join(f.layout.GetGatewayDirectory(gateway.Name), "credentials.json"), file, config.SecretMode))
	}
}
