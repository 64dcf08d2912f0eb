//go:build cluster

package stallbench

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

func TestScenarioVerifiesLedger(t *testing.T) {
	scenarios := ListScenarios()
	for _, name := range []string{"empty-disk", "orphan-locks-killed"} {
		scenario := scenarios[slices.IndexFunc(scenarios, func(scenario Scenario) bool { return scenario.Name == name })]
		report, err := scenario.Run(t.Context(), Options{
			Binary: devclustertest.GetBinary(t), Resources: devcluster.Resources{MemoryMiB: 64}, Rate: 100, AccountCount: 100, TrialCount: 1,
		})
		require.NoError(t, err)
		require.Len(t, report.Trials, 1)
		require.Positive(t, report.Trials[0][metricCommitRate])
	}
}
