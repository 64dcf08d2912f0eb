package backuptest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/operations/restore"
)

// NewVerifyOptions returns options that report no progress.
func (c *Cluster) NewVerifyOptions(store objectstore.Store) restore.VerifyOptions {
	return restore.VerifyOptions{Store: store, RootKey: evidence.GetPublicKey(c.RootKey), ReportProgress: func(string, int64, int64) {}}
}

// RestoreOptions holds the arguments of restore.CreateDirectory.
type RestoreOptions struct {
	restore.Options
	Layout   provision.Layout
	Topology provision.Topology
}

// RunRestore calls restore.CreateDirectory.
func RunRestore(ctx context.Context, options RestoreOptions) (*restore.Report, error) {
	return restore.CreateDirectory(ctx, options.Options, options.Layout, options.Topology)
}

// NewRestoreOptions has addresses that nothing listens on or connects to. It assumes that c, which has no gateway, is stopped, and accepts a backup without identities.
func (c *Cluster) NewRestoreOptions(t testing.TB, store objectstore.Store) RestoreOptions {
	options := RestoreOptions{
		Options: restore.Options{
			VerifyOptions: c.NewVerifyOptions(store), RootPrivateKey: c.RootKey, MemoryBytes: 16 << 20, GetWallTime: time.Now, CheckpointKey: evidence.GenerateKey(),
			AssumesStopped: true, SkipsGatewayCheck: true, AcceptedIdentitiesID: backupformat.ComputeHash(nil),
		},
		Layout:   provision.Layout(filepath.Join(t.TempDir(), "cluster")),
		Topology: provision.Topology{Gateways: []provision.Member{{Name: "gateway-1", Address: "127.0.0.1:7400"}}},
	}
	for index, rack := range []string{"a", "b", "c"} {
		node := provision.Member{Name: fmt.Sprint("node-", index+1), Rack: rack, Address: fmt.Sprint("127.0.0.1:", 7401+index)}
		options.Topology.Nodes = append(options.Topology.Nodes, node)
	}
	return options
}

// RequireRefusal requires that a restore fails, creates no file and does not mark the backup.
func RequireRefusal(ctx context.Context, t *testing.T, options RestoreOptions, expectedMessage string) {
	t.Helper()
	parent := filepath.Dir(string(options.Layout))
	entriesBefore, _ := os.ReadDir(parent)
	markerBefore, _ := options.Store.ReadFile("restored")
	_, err := RunRestore(ctx, options)
	require.ErrorContains(t, err, expectedMessage)
	entries, _ := os.ReadDir(parent)
	marker, _ := options.Store.ReadFile("restored")
	require.Len(t, entries, len(entriesBefore))
	require.Equal(t, markerBefore, marker)
}

// RequireUnattested requires that every reader of store refuses it.
func RequireUnattested(t *testing.T, c *AttestingCluster, store objectstore.Store, description string) {
	t.Helper()
	options := c.NewRestoreOptions(t, store)
	_, err := restore.Verify(t.Context(), options.VerifyOptions, t.TempDir())
	require.ErrorContains(t, err, "--allow-unattested", description)
	for _, options.IsParallel = range []bool{false, true} {
		options.IsMoved = true
		_, err = RunRestore(t.Context(), options)
		require.ErrorContains(t, err, "--allow-unattested", description)
	}
	supply, err := restore.OpenSupply(t.Context(), store, options.RootKey, false)
	if err == nil {
		err = supply.VisitOutcomes(t.Context(), 1, func([][]byte, []*kaldenv1.UncommittedRequest) error { return nil })
	}
	require.ErrorContains(t, err, "--allow-unattested", description)
}
