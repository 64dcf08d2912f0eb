//go:build cluster

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

func TestGatewayRecordsEachChangeOfItsCredentials(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	api, gateway, directory := devclustertest.OpenClient(t, cluster), cluster.Gateways[0], filepath.Dir(cluster.GetClusterFile())
	// A gateway that stops just after a record can repeat its changes.
	waitForChange := func(expected string) {
		t.Helper()
		waitUntil(t, "the gateway has recorded "+expected, func() bool {
			page, _ := api.Evidence.ListAdminActions(t.Context(), &kaldenv1.ListAdminActionsRequest{})
			var recorded []string
			for _, action := range page.GetActions() {
				require.Equal(t, []string{gateway.Name, "/kalden.Gateway/LoadCredentials"}, []string{action.Identity, action.Method})
				var parameters struct{ Changes []map[string]any }
				require.NoError(t, json.Unmarshal([]byte(action.Parameters), &parameters))
				for _, change := range parameters.Changes {
					require.Contains(t, []any{"cards", "API CA"}, change["name"])
					delete(change, "sha256")
					recorded = append(recorded, fmt.Sprint(change))
				}
			}
			return slices.Contains(recorded, expected)
		})
	}
	runKalden(t, "credential", "create", "cards", "--directory", directory, "--roles=read", "--read-prefixes=card:")
	waitForChange("map[identity:cards name:cards prefix_counts:[<nil> <nil> 1] roles:[read]]")
	gateway.Stop()
	runKalden(t, "credential", "revoke", "cards", "--directory", directory)
	require.NoError(t, gateway.Start())
	waitForChange("map[is_removed:true name:cards]")

	gateway.Stop()
	paths, err := filepath.Glob(filepath.Join(directory, "gateways", gateway.Name, "*api*ca*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	authority, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[0], append(authority, authority...), 0o600))
	require.NoError(t, gateway.Start())
	waitForChange("map[name:API CA]")
	runKalden(t, "audit", "--cluster="+cluster.GetClusterFile())
}
