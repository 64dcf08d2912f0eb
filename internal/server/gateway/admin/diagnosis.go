package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const (
	// maxListedNameCount keeps a description within a few lines. It states how many names it omits.
	maxListedNameCount = 5
	// A gateway's retries are a problem from minRetryRate per second and minRetryPercent of its answers on.
	// Fewer follow any restart, and clients repeat them.
	minRetryRate    = 10
	minRetryPercent = 5

	notice, warning, critical = kaldenv1.Problem_NOTICE, kaldenv1.Problem_WARNING, kaldenv1.Problem_CRITICAL
)

// diagnosis builds a kaldenv1.Diagnosis from a survey. Its checks follow docs/operations/failures.md.
type diagnosis struct {
	*survey
	problems []*kaldenv1.Problem
}

// diagnoseCluster says whether money is moving, what is broken and what to do. It does no I/O.
func diagnoseCluster(surveyed *survey) *kaldenv1.Diagnosis {
	d := &diagnosis{survey: surveyed}
	state, summary := d.summarizeMoney()
	if d.isIsolated() {
		d.addProblem("no_node_reachable", critical, "No node answers "+d.ownGateway.Name+".",
			"Ask another gateway. If that one reaches the nodes, repair the network of "+d.ownGateway.Name+". Otherwise start the nodes, with their disks.")
		return &kaldenv1.Diagnosis{MoneyState: state, Summary: summary, Problems: d.problems}
	}
	for _, check := range []func(){
		d.checkWaits, d.checkOracle, d.checkRanges, d.checkProbes, d.checkStoppedReplicas, d.checkPlacement, d.checkNodes, d.checkGateways,
		d.checkDegradation, d.checkReplication, d.checkRepair, d.checkDisks, d.checkBackgroundWork, d.checkWitnesses, d.checkSetup,
	} {
		check()
	}
	slices.SortStableFunc(d.problems, func(a, b *kaldenv1.Problem) int { return cmp.Compare(b.Severity, a.Severity) })
	return &kaldenv1.Diagnosis{MoneyState: state, Summary: summary, Problems: d.problems}
}

func (d *diagnosis) addProblem(kind string, severity kaldenv1.Problem_Severity, description, action string) {
	d.problems = append(d.problems, &kaldenv1.Problem{Kind: kind, Severity: severity, Description: description, Action: action})
}

// joinNames lists the distinct names in order, such as "a, b and c".
func joinNames(names []string) string {
	names = slices.Clone(names)
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) })
	names = slices.Compact(names)
	if len(names) > maxListedNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNameCount], ", "), len(names)-maxListedNameCount)
	} else if len(names) > 1 {
		return strings.Join(names[:len(names)-1], ", ") + " and " + names[len(names)-1]
	}
	return strings.Join(names, "")
}

// formatCount returns count and the regular noun in its singular or plural.
func formatCount[Count int | uint32](count Count, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}

func mapItems[Item any](items []Item, describe func(Item) string) (texts []string) {
	for _, item := range items {
		texts = append(texts, describe(item))
	}
	return texts
}
