package main

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugWitnessRunSubmitsARehearsal(t *testing.T) {
	knownbug.ExpectFailure(t, "`witness run` submits a rehearsal's checkpoints, after which a witness that trusts its key refuses the real log", func(t *testing.T) {
		old, location := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}), t.TempDir()
		selectCluster(t, old.GetClusterFile())
		runKalden(t, "backup", "run", "--once", location)
		directory := filepath.Join(t.TempDir(), "rehearsal")
		runKalden(t, "restore", location, "--allow-fork", "--root-key", old.GetLayout().GetRootKeyFile(), "--directory", directory,
			"--node=node-1,a,"+old.Nodes[0].Address, "--gateway=gateway-1,"+old.Gateways[0].Address)
		old.Stop()
		selectCluster(t, devclustertest.Start(t, devcluster.Options{Directory: directory}).GetClusterFile())

		var isSubmitted atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { isSubmitted.Store(true) }))
		defer server.Close()
		_, key, err := note.GenerateKey(rand.Reader, "witness")
		require.NoError(t, err)
		submitter := newKaldenCommand(t, "witness", "run", writeTemporaryFile(t, fmt.Sprintf("witness only %s %s\nquorum only\n", key, server.URL)))
		require.NoError(t, submitter.Start())
		defer func() { _, _ = submitter.Process.Kill(), submitter.Wait() }()
		require.Never(t, isSubmitted.Load, 10*time.Second, 10*time.Millisecond)
	})
}
