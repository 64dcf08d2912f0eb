//go:build promtool

package alerts

import (
	"fmt"
	"regexp"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

// diagnosesByCause holds regular expressions for the money state, followed by the kind and description of each problem.
var diagnosesByCause = map[string]string{
	"stopped_backup":               "^MOVING.*backup_behind",
	"silent_witness":               "^MOVING.*cosigning_behind",
	"killed_gateway":               "^MOVING.*gateways_down[^;]*gateway-1",
	"killed_node":                  "^MOVING.*nodes_down[^;]*node-1.*under_replicated",
	"killed_majority":              "^STOPPED.*oracle_down.*placement_down.*nodes_down[^;]*node-1 and node-2",
	"six_voters_killed_rack":       "^MOVING.*rack_down[^;]*node-1 and node-4.*under_replicated",
	"six_voters_killed_half":       "^STOPPED.*oracle_down.*placement_down.*nodes_down[^;]*node-1, node-2 and node-3",
	"orphan_locks":                 "^PARTLY_MOVING.*ranges_unavailable.*lock_stuck",
	"clock_steps":                  "^MOVING.*clock_skew[^;]*node-2",
	"clocks_disagree_after_outage": "^STOPPED.*clock_not_set",
	"disk_space":                   "^MOVING.*disks_almost_full[^;]*node-1",
	"one_slow_disk":                `^MOVING.*nodes_degraded[^;]*node-2 \(slow disk\)`,
	"late_gateway":                 "^MOVING.*gateways_not_ready[^;]*gateway-2.*slow network",
	"late_gateway_link":            "^MOVING.*links_degraded[^;]*node-1 to gateway-2",
	"stalled_disk":                 "^MOVING.*nodes_down[^;]*node-3",
	"malformed_row":                "replicas_stopped[^;]*node-1",
}

// waitForDiagnosis waits until the status of the cluster matches the entry of diagnosesByCause, if there is one.
func (f *fixture) waitForDiagnosis(causeName string) {
	expected, isListed := diagnosesByCause[causeName]
	if !isListed {
		return
	}
	admin := devclustertest.OpenClient(f.t, f.Cluster).Admin
	require.NoError(f.t, wait.PollUntilSuccess(f.t.Context(), 100*time.Millisecond, testTimeout, func() error {
		status, err := admin.GetStatus(f.t.Context(), &kaldenv1.GetStatusRequest{})
		if err != nil {
			return err
		}
		text := status.Diagnosis.MoneyState.String()
		for _, problem := range status.Diagnosis.Problems {
			text += "; " + problem.Kind + ": " + problem.Description
		}
		if !regexp.MustCompile(expected).MatchString(text) {
			return fmt.Errorf("diagnosis=%q does not match expected=%q", text, expected)
		}
		return nil
	}))
}
