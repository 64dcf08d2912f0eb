package health

import "time"

// Cause says in what a node, gateway or link is worse than its peers.
type Cause string

// Causes.
const (
	CauseDelay       Cause = "network_delay"
	CauseLoss        Cause = "packet_loss"
	CauseDisk        Cause = "slow_disk"
	CauseCPU         Cause = "starved_cpu"
	CauseUnreachable Cause = "unreachable_from_gateway"
	CauseGatewayLink Cause = "slow_gateway_link"
	CauseQuorumLinks Cause = "slow_quorum_links"
	// CauseCut applies to a link, or to a gateway whose links are cut.
	CauseCut Cause = "cut"
)

// NodeCauses and GatewayCauses list the causes that each kind of process can have.
var (
	NodeCauses    = []Cause{CauseDelay, CauseLoss, CauseDisk, CauseCPU, CauseUnreachable, CauseGatewayLink, CauseQuorumLinks}
	GatewayCauses = []Cause{CauseDelay, CauseLoss, CauseCPU, CauseCut}
)

// Severity orders nodes by their fitness to lead. A leader is handed over only to a lower severity.
type Severity uint32

// Severities. Each gateway that cannot reach a node adds one to SeverityDegraded.
const (
	SeverityNone Severity = iota
	// SeverityProbation keeps the leaders that a node has, and gives it others only as a last resort.
	SeverityProbation
	// SeverityDegraded makes a node hand over its leaders.
	SeverityDegraded
)

// Status is the result of a process's comparison with its peers.
type Status struct {
	Severity Severity `json:"severity,omitempty"`
	// Cause is set from SeverityDegraded on. Duration is the time from its first to its latest observation.
	Cause    Cause         `json:"cause,omitempty"`
	Duration time.Duration `json:"duration,omitempty"`
}

// IsDegraded reports whether a node hands over its leaders, or a gateway is worse than the others.
func (s Status) IsDegraded() bool { return s.Severity >= SeverityDegraded }
