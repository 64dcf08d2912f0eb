//go:build promtool

package alerts

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/kalden/kalden/internal/server/config"
)

const (
	rulesFile = "../../../deploy/prometheus/alerts.yml"
	// conditionDuration is the longest `for` of a rule, plus observedDuration and a margin.
	conditionDuration = 40 * time.Minute
	// observedDuration is the final period in which no unexpected alert may fire.
	observedDuration = 5 * time.Minute
	// immediateAlerts matches the alerts that need no second scrape.
	immediateAlerts = "Kalden(ReplicaStopped|DiskDamaged|(Client)?CertificateExpiring)"
)

var labelReferencePattern = regexp.MustCompile(`\$labels\.(\w+)`)

type object = map[string]any

type rule struct {
	Alert, Expr string
	Annotations struct{ Summary string }
}

func loadRules(t *testing.T) (rules []rule) {
	content, err := os.ReadFile(rulesFile)
	require.NoError(t, err)
	var file struct{ Groups []struct{ Rules []rule } }
	require.NoError(t, yaml.Unmarshal(content, &file))
	for _, group := range file.Groups {
		rules = append(rules, group.Rules...)
	}
	return rules
}

// buildInputSeries returns the series that rules use: baseline, and then conditionDuration of scrapes.
func buildInputSeries(rules []rule, baseline scrape, scrapes recording) (inputs []object) {
	formatValue := func(value float64, isPresent bool) string {
		if !isPresent {
			return "stale"
		}
		return strconv.FormatFloat(value, 'f', -1, 64)
	}
	isUsedBySeries := map[string]bool{}
	for _, current := range append(recording{baseline}, scrapes...) {
		for series := range current.values {
			isUsedBySeries[series] = slices.ContainsFunc(rules, func(r rule) bool { return strings.Contains(r.Expr, getMetricName(series)) })
		}
	}
	for series, isUsed := range isUsedBySeries {
		if !isUsed {
			continue
		}
		value, isPresent := baseline.values[series]
		values := []string{formatValue(value, isPresent)}
		for stepCount := range int(conditionDuration / scrapeInterval) {
			values = append(values, formatValue(scrapes.extrapolateValue(series, stepCount)))
		}
		inputs = append(inputs, object{"series": series, "values": strings.Join(values, " ")})
	}
	return inputs
}

// buildAssertions requires that exactly the expected alerts fire, that they ignore a short
// condition, and that they have the labels that their summaries use.
func buildAssertions(rules []rule, c cause) []object {
	var samples []object
	for _, alert := range c.expected {
		name, labels, _ := strings.Cut(alert, " ")
		samples = append(samples, object{"labels": fmt.Sprintf(`{cluster="bank",alertname=%q,%s}`, name, labels), "value": 1})
	}
	const grouping = "group without (alertstate, severity, job) "
	endTime, firing := conditionDuration.String(), fmt.Sprintf(`ALERTS{alertstate="firing", alertname!~%q}`, c.ignored)
	assertions := []object{
		{"eval_time": endTime, "exp_samples": samples, "expr": grouping + "(" + firing + ")"},
		{"eval_time": endTime, "expr": fmt.Sprintf(`max_over_time(%s[%s]) unless ALERTS`, firing, observedDuration)},
		{"eval_time": (2 * scrapeInterval).String(), "expr": fmt.Sprintf(`ALERTS{alertstate="firing", alertname!~%q}`, immediateAlerts)},
	}
	for _, r := range rules {
		for _, match := range labelReferencePattern.FindAllStringSubmatch(r.Annotations.Summary, -1) {
			assertions = append(assertions, object{"eval_time": endTime, "expr": fmt.Sprintf(`ALERTS{alertname=%q, %s=""}`, r.Alert, match[1])})
		}
	}
	return assertions
}

// evaluateRules runs promtool, and returns its output as an error unless exactly the expected alerts fire.
func evaluateRules(t *testing.T, baseline scrape, scrapes recording, c cause) error {
	rulesPath, err := filepath.Abs(rulesFile)
	require.NoError(t, err)
	rules, path := loadRules(t), filepath.Join(t.TempDir(), "test.yml")
	content, err := yaml.Marshal(object{
		"rule_files": []string{rulesPath}, "evaluation_interval": scrapeInterval.String(),
		"tests": []object{{
			"interval": scrapeInterval.String(), "input_series": buildInputSeries(rules, baseline, scrapes), "promql_expr_test": buildAssertions(rules, c),
		}},
	})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, config.PublicMode))
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", path).CombinedOutput()
	require.NotErrorIs(t, err, exec.ErrNotFound)
	if err != nil {
		return fmt.Errorf("promtool: %w\n%s", err, output)
	}
	return nil
}
