package checker

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
)

// The names of the checks, as docs/reference/guarantees.md lists them.
const (
	CheckResponses   = "responses"
	CheckSerialOrder = "serial_order"
	CheckTimestamps  = "timestamps"
	CheckDates       = "dates"
	CheckAtMostOnce  = "at_most_once"
	CheckOutcomes    = "outcomes"
	CheckRefusals    = "refusals"
	CheckHolds       = "holds"
	CheckOpenings    = "openings"
	CheckSnapshots   = "snapshots"
	CheckStatements  = "statements"
	CheckAudits      = "audits"
	CheckEvidence    = "evidence"
	CheckCheckpoints = "checkpoints"
	CheckImports     = "imports"
	CheckFeed        = "feed"
	CheckSearches    = "searches"
	CheckProgress    = "progress"
)

const maxViolationsPerCheck = 5

// Violation is one broken promise.
type Violation struct {
	Check   string `json:"check"`
	Message string `json:"message"`
}

// Report is the result of Check.
type Report struct {
	// Violations holds the first few violations of each check, and ViolationCount counts all.
	Violations     []Violation `json:"violations"`
	ViolationCount int         `json:"violation_count"`
	// Counts holds the number of calls by kind and result, and the number of sealed records.
	Counts map[string]int `json:"counts"`
}

// Err returns nil if the history has no violation.
func (r *Report) Err() error {
	if r.ViolationCount == 0 {
		return nil
	}
	var text strings.Builder
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "\n[%s] %s", violation.Check, violation.Message)
	}
	return fmt.Errorf("history has %d violations:%s", r.ViolationCount, text.String())
}

// checker holds the state of one Check.
type checker struct {
	*History
	report          Report
	violationCounts map[string]int
	ledger          ledgerModel
	search          searchModel
	keys            []keyState
	imports         []importState
	order           realTimeOrder
}

// Check verifies a history that Traffic.Finish completed.
func Check(history *History) Report {
	c := &checker{History: history, violationCounts: map[string]int{}, keys: make([]keyState, history.Keys.Length)}
	c.imports = make([]importState, history.ImportedTransfers.Length)
	c.report.Counts = map[string]int{"sealed_record": len(history.Log)}
	for _, message := range history.Malformed {
		c.addViolation(CheckResponses, "%s", message)
	}
	c.listTargets()
	c.prepareSearchModel()
	c.replayLog()
	c.checkSignatures()
	c.checkAdminActions()
	c.collectOutcomes()
	c.checkOrigins()
	c.checkImportOrigins()
	c.checkTimestamps()
	c.checkDates()
	c.checkKeyCalls()
	c.checkRefusals()
	c.checkImportFailures()
	c.checkLinks()
	c.countOperations()
	c.checkOpenings()
	c.checkSnapshots()
	c.checkStatements()
	c.checkSearches()
	c.checkAudits()
	c.checkEvidence()
	c.checkCheckpoints()
	c.checkFeed()
	c.checkFeedCompletion()
	return c.report
}

func (c *checker) addViolation(check, format string, arguments ...any) {
	c.report.ViolationCount++
	if c.violationCounts[check]++; c.violationCounts[check] <= maxViolationsPerCheck {
		c.report.Violations = append(c.report.Violations, Violation{Check: check, Message: fmt.Sprintf(format, arguments...)})
	}
}

func (c *checker) requiresProgress(call Call) bool {
	return call.Start >= c.Progress.Start && call.Start < c.Progress.End && (call.Start >= c.Excused.End || call.End < c.Excused.Start)
}

// checkStatus counts call, and reports whether it has an answer to check: OK or one of errorCodes.
func (c *checker) checkStatus(kind string, call Call, errorCodes ...codes.Code) bool {
	switch {
	case call.isUnanswered():
		c.report.Counts[kind+"_unanswered"]++
		if c.requiresProgress(call) {
			c.addViolation(CheckProgress, "%s call %+v has no answer although faults ended before %s", kind, call, c.Progress.Start)
		}
		return false
	case call.Code != codes.OK && !slices.Contains(errorCodes, call.Code):
		c.addViolation(CheckResponses, "%s call %+v has an unexpected status", kind, call)
		return false
	}
	c.report.Counts[kind]++
	return true
}
