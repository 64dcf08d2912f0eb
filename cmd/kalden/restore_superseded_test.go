package main

import (
	"path/filepath"
	"testing"

	"github.com/kalden/kalden/internal/operations/devcluster"
)

// buildRestoreArguments describes a new cluster that is never started, so nothing binds its addresses.
func buildRestoreArguments(t *testing.T, old *devcluster.Cluster, location string) []string {
	return []string{
		"restore", location, "--root-key", old.GetLayout().GetRootKeyFile(), "--directory", filepath.Join(t.TempDir(), "restored"),
		"--node=node-1,a,127.0.0.1:7401", "--gateway=gateway-1,127.0.0.1:7400", "--assume-stopped",
	}
}
