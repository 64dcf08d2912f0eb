package quorummodel

import (
	"strings"
	"testing"
)

// newCorrectedModel returns the rule of five answers or three trusted ones, with the correction raisesTerms.
func newCorrectedModel() model {
	return model{answerCount: 5, repeatedAnswerCount: 5, trustedAnswerCount: 3, raisesTerms: true, campaignLimit: 2, restoreLimit: 2}
}

type scenario struct {
	name      string
	configure func(*model)
	expected  violation
}

// runScenarios searches a configured copy of base for each scenario, and logs the counterexamples.
func runScenarios(t *testing.T, base model, scenarios []scenario) {
	t.Helper()
	for _, c := range scenarios {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			m := base
			c.configure(&m)
			found, stateCount, trace := m.searchStates()
			t.Logf("violation=%q state_count=%d step_count=%d\n%s", found, stateCount, len(trace), strings.Join(trace, "\n"))
			if found != c.expected {
				t.Errorf("violation=%q, expected %q for model=%+v", found, c.expected, m)
			}
		})
	}
}

func TestElectionAfterOneDeath(t *testing.T) {
	base := newCorrectedModel()
	base.campaignLimit, base.checksProgress = 1, true
	runScenarios(t, base, []scenario{
		{"lowest floor", func(*model) {}, noViolation},
		{"first floor", func(m *model) { m.repeatedAnswerCount = 0 }, stalledVoters},
	})
}
