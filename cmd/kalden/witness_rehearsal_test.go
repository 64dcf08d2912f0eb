//go:build cluster

package main

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

func TestRehearsalIsSubmittedToWitnessesOnlyWithAllowFork(t *testing.T) {
	t.Parallel()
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
	policyPath := writeTemporaryFile(t, fmt.Sprintf("witness only %s %s\nquorum only\n", key, server.URL))
	log, err := os.Create(filepath.Join(t.TempDir(), "submitter.log"))
	require.NoError(t, err)
	defer log.Close()
	startSubmitter := func(flags ...string) {
		submitter := newKaldenCommand(t, append([]string{"witness", "run", policyPath}, flags...)...)
		submitter.Stderr = log
		require.NoError(t, submitter.Start())
		t.Cleanup(func() { _, _ = submitter.Process.Kill(), submitter.Wait() })
	}
	startSubmitter()
	waitUntil(t, "the cluster has refused the submitter", func() bool { return strings.Contains(readTextFile(t, log.Name()), "restored with --allow-fork") })
	require.False(t, isSubmitted.Load())
	startSubmitter("--allow-fork")
	waitUntil(t, "the witness has a submission", isSubmitted.Load)
}
