package placement

import (
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// formatVersion is the version of placement's operations.
const formatVersion = 1

type action string

// Write actions.
const (
	actionRegister     action = "register"
	actionRecordRanges action = "record_ranges"
	actionChangeNodes  action = "change_nodes"
	actionHoldLeaders  action = "hold_leaders"
	actionSetHotSet    action = "set_hot_set"

	actionDescribeProcess action = "describe_process"
	actionRemoveGateway   action = "remove_gateway"
	actionRaiseVersion    action = "raise_version"
	actionPreferRacks     action = "prefer_racks"
	actionRecordOutages   action = "record_outages"
	// actionSetNodeState occurs only in the logs of storage format 1.
	actionSetNodeState action = "set_node_state"
)

// Read actions.
const (
	actionReport          action = "report"
	actionListRoutes      action = "list_routes"
	actionFindRange       action = "find_range"
	actionGetSummary      action = "get_summary"
	actionGetDetails      action = "get_details"
	actionListNodes       action = "list_nodes"
	actionCheckNodeChange action = "check_node_change"
	actionAnnounceGateway action = "announce_gateway"
	actionAnnounceTails   action = "announce_tails"
	actionListGateways    action = "list_gateways"
	actionCheckIn         action = "check_in"
	actionListProcesses   action = "list_processes"
	actionCheckRacks      action = "check_racks"
)

// request is an operation of the placement group. Each action uses some of the fields.
type request struct {
	Version int    `json:"version"`
	Action  action `json:"action"`

	Node *Node `json:"node,omitempty"`
	// Revision is that of the registry entry which the sender saw, or NodeCheck.Fingerprint. A write under
	// another revision has no effect, so a delayed copy cannot undo a later change.
	Revision uint64             `json:"revision,omitempty"`
	State    NodeState          `json:"state,omitempty"`
	Change   *NodeChange        `json:"change,omitempty"`
	Stores   []protocol.StoreID `json:"stores,omitempty"`
	Key      []byte             `json:"key,omitempty"`
	RangeID  protocol.RangeID   `json:"range_id,omitempty"`
	Limit    int                `json:"limit,omitempty"`
	HotSet   *hotSet            `json:"hot_set,omitempty"`
	Report   *report            `json:"report,omitempty"`
	Gateway  Gateway            `json:"gateway,omitzero"`
	Process  processChange      `json:"process,omitzero"`
	Tails    []announcedTail    `json:"tails,omitempty"`
	Outages  outageTable        `json:"outages,omitempty"`
	// RackPreference accompanies actionCheckRacks and actionPreferRacks.
	RackPreference rackPreference `json:"rack_preference,omitzero"`
	// ServerGeneration accompanies actionRegister.
	ServerGeneration uint64 `json:"server_generation,omitempty"`
	// Descriptors is a sequence of binary descriptors.
	Descriptors []byte `json:"descriptors,omitempty"`
}

type response struct {
	Error string `json:"error,omitempty"`
	// IsRetryRequired is set by a new leader that cannot yet tell silence from failure.
	IsRetryRequired bool `json:"is_retry_required,omitempty"`
	// Routes is a sequence of binary routes.
	Routes     []byte               `json:"routes,omitempty"`
	Descriptor *protocol.Descriptor `json:"descriptor,omitempty"`
	Feedback   *reportFeedback      `json:"feedback,omitempty"`
	Summary    *Summary             `json:"summary,omitempty"`
	Details    *Details             `json:"details,omitempty"`
	Nodes      []NodeStatus         `json:"nodes,omitempty"`
	Check      *NodeCheck           `json:"check,omitempty"`
	Gateways   GatewayList          `json:"gateways,omitzero"`

	CheckIn   checkInAnswer `json:"check_in,omitzero"`
	Processes ProcessList   `json:"processes,omitzero"`
	// RackPreference answers actionCheckRacks, and AnnouncementAnswer actionAnnounceGateway.
	RackPreference rackPreference `json:"rack_preference,omitzero"`
	AnnouncementAnswer
	// IsCheckOutdated stands for ErrCheckOutdated.
	IsCheckOutdated bool `json:"is_check_outdated,omitempty"`
}

type stoppedRange struct {
	ID       protocol.RangeID `json:"id"`
	StartKey []byte           `json:"start_key"`
}

// report is the periodic message of a node. Except for the ranges that are stopped or wait, its size does not depend on the node's range count.
type report struct {
	// StartTime is the node's wall clock when it started, in nanoseconds. It reveals a restart.
	StartTime uint64 `json:"start_time,omitempty"`
	// ServerGeneration and ProcessID are those of AgentOptions.
	ServerGeneration uint64 `json:"server_generation,omitempty"`
	ProcessID        uint64 `json:"process_id,omitempty"`
	// RecoveringCount counts the replicas that have not caught up since they were opened.
	RecoveringCount int `json:"recovering_count,omitempty"`
	// StoppedRanges have a local replica that has stopped on a violated invariant.
	StoppedRanges []stoppedRange `json:"stopped_ranges,omitempty"`
	// WaitingKeys are the start keys of the replicas that wait for an absent voter. If RecoveringCount is
	// positive, it is nil only in the report of an earlier release.
	WaitingKeys [][]byte `json:"waiting_keys,omitzero"`
	// IsUntrusted is set if the store may be an old copy. NeedsRangeList asks for reportFeedback.StoreRanges.
	IsUntrusted    bool `json:"is_untrusted,omitempty"`
	NeedsRangeList bool `json:"needs_range_list,omitempty"`
	// IsIdle announces that the next report follows after idleReportInterval.
	IsIdle      bool `json:"is_idle,omitempty"`
	LeaderCount int  `json:"leader_count,omitempty"`
	// VoterCount counts the running replicas that are not learners and know a leader.
	VoterCount int `json:"voter_count,omitempty"`
	// Load is the operations per second of the ranges that the node leads.
	Load   float64       `json:"load,omitempty"`
	Usage  usage         `json:"usage,omitzero"`
	Health health.Status `json:"health,omitzero"`
	// SilentPeers are the addresses of the stores that share a range with this one, and are not up for it.
	SilentPeers []string `json:"silent_peers,omitempty"`
	// DegradedLinks is the result of health.Monitor.ListDegradedLinks.
	DegradedLinks map[string]health.Cause `json:"degraded_links,omitempty"`
	// LoopDelay is the average lateness of the node's timers.
	LoopDelay time.Duration `json:"loop_delay,omitempty"`
	// AvoidDuration passes that of the latest feedback on to a new leader.
	AvoidDuration  time.Duration   `json:"avoid_duration,omitempty"`
	Locks          mvcc.LockStatus `json:"locks,omitzero"`
	Archive        archive.Status  `json:"archive,omitzero"`
	AvailableBytes uint64          `json:"available_bytes,omitempty"`
	TotalBytes     uint64          `json:"total_bytes,omitempty"`
	// Leaders holds the node's system ranges and hottest ranges, followed by a sample of its other
	// leaders if reportFeedback.IsSampleRequested was set.
	Leaders  []leaderReport   `json:"leaders,omitempty"`
	Degraded []degradedRanges `json:"degraded,omitempty"`
	// NewTails are evidence ranges that were just split off and do not hold keys yet.
	NewTails []*protocol.Descriptor `json:"new_tails,omitempty"`
}

type leaderReport struct {
	ID       protocol.RangeID `json:"id"`
	StartKey []byte           `json:"start_key"`
	Term     uint64           `json:"term"`
	Load     float64          `json:"load,omitempty"`
}

// degradedRanges aggregates the ranges of one copyset that have the same unhealthy members.
type degradedRanges struct {
	Copyset         copysetID          `json:"copyset"`
	UnhealthyStores []protocol.StoreID `json:"unhealthy_stores"`
	RangeCount      int                `json:"range_count"`
	// SampleKey is the start key of one of the ranges.
	SampleKey []byte `json:"sample_key"`
}

type reportFeedback struct {
	// StopReason, unless it is empty, tells a replaced server to stop. No other field is set then.
	StopReason string `json:"stop_reason,omitempty"`
	// IsRegistrationRequired asks the node to send actionRegister with Revision.
	IsRegistrationRequired bool    `json:"is_registration_required,omitempty"`
	Revision               uint64  `json:"revision,omitempty"`
	IsSampleRequested      bool    `json:"is_sample_requested,omitempty"`
	MeanLoad               float64 `json:"mean_load,omitempty"`
	// ActiveLeaderLimit, if it is higher, replaces hotRangeCount in the next report.
	ActiveLeaderLimit int `json:"active_leader_limit,omitempty"`
	// WeightLimits makes the node partition the ranges that it leads.
	WeightLimits weightLimits `json:"weight_limits,omitzero"`
	// HasSurplusVoters asks the node to check its replicas against the directory at every report.
	HasSurplusVoters bool `json:"has_surplus_voters,omitempty"`
	// IsDraining is set unless the node is in StateActive.
	IsDraining bool `json:"is_draining,omitempty"`
	// HasSites is set while some racks are preferred. Sites is then the entry of siteRanking.sites, if that is known.
	HasSites bool            `json:"has_sites,omitempty"`
	Sites    multiraft.Sites `json:"sites,omitzero"`
	// AvoidDuration is the rest of overloadAvoidDuration.
	AvoidDuration time.Duration `json:"avoid_duration,omitempty"`
	// DescriptorLimit is the node's share of the descriptors that the leader checks per interval.
	DescriptorLimit int `json:"descriptor_limit,omitempty"`
	// Confirmed lists the reported descriptors for which the directory has that one or a newer one.
	Confirmed []protocol.RangeID `json:"confirmed,omitempty"`
	// StoreRanges, if HasStoreRanges is set, lists every range with a member on the store.
	HasStoreRanges bool               `json:"has_store_ranges,omitempty"`
	StoreRanges    []protocol.RangeID `json:"store_ranges,omitempty"`
	// LostStores is the result of listLostStores, for an untrusted store.
	LostStores []protocol.StoreID `json:"lost_stores,omitempty"`
	// Newer holds those newer descriptors.
	Newer []*protocol.Descriptor `json:"newer,omitempty"`
}

// NodeState is what an operator has requested for a node.
type NodeState string

// Node states.
const (
	StateActive NodeState = "active"
	// StateDraining nodes give up their leaders and keep their replicas.
	StateDraining NodeState = "draining"
	// StateDecommissioning nodes give up their leaders and their replicas.
	StateDecommissioning NodeState = "decommissioning"
)

// NodeStatus describes a registered node.
type NodeStatus struct {
	Node
	State NodeState `json:"state"`
	Role  NodeRole  `json:"role"`
	// Revision increases when Store or State changes.
	Revision uint64 `json:"revision"`
	IsLive   bool   `json:"is_live"`
	// Downtime is the time without a report, counted from the election of the placement leader.
	Downtime       time.Duration `json:"downtime"`
	StartTime      uint64        `json:"start_time"`
	ReplicaCount   int           `json:"replica_count"`
	CopysetCount   int           `json:"copyset_count"`
	LeaderCount    int           `json:"leader_count"`
	Load           float64       `json:"load"`
	AvailableBytes uint64        `json:"available_bytes"`
	TotalBytes     uint64        `json:"total_bytes"`
}

// Summary is the health of the cluster.
type Summary struct {
	// NodeCount excludes nodes whose decommissioning is complete.
	NodeCount     int `json:"node_count"`
	LiveNodeCount int `json:"live_node_count"`
	RangeCount    int `json:"range_count"`
	// MinTailCount is three per hot copyset while the hot set spans the cluster, and otherwise zero.
	MinTailCount int `json:"min_tail_count,omitempty"`
	// UnavailableRangeCount counts ranges without a quorum of live replicas that neither wait nor have stopped,
	// plus one if part of the key space has not been reported.
	UnavailableRangeCount int `json:"unavailable_range_count"`
	// CountsWaits is set if no node withholds its waiting replicas from that count, as one of an earlier release does.
	CountsWaits bool `json:"counts_waits,omitempty"`
	// UnderReplicatedRangeCount is zero only if any node or rack may be lost.
	UnderReplicatedRangeCount int `json:"under_replicated_range_count"`
	// RackDependentRangeCount counts the under-replicated ranges that survive the loss of any node, but not of any rack.
	RackDependentRangeCount int            `json:"rack_dependent_range_count"`
	MovingRangeCount        int            `json:"moving_range_count"`
	LockCount               int            `json:"lock_count"`
	OldestLockAge           time.Duration  `json:"oldest_lock_age"`
	Archive                 archive.Status `json:"archive,omitzero"`
	// StoppedReplicas maps the name of a node to some of its report.StoppedRanges.
	StoppedReplicas map[string][]protocol.RangeID `json:"stopped_replicas,omitempty"`
	UnreadyGateways []Gateway                     `json:"unready_gateways,omitempty"`
	DegradedNodes   map[string]health.Cause       `json:"degraded_nodes,omitempty"`
	DegradedLinks   []DegradedLink                `json:"degraded_links,omitempty"`
	Differences     []Difference                  `json:"differences,omitempty"`
	// LeadingRack is the first of PreferredRacks that can lead, or empty.
	PreferredRacks []string `json:"preferred_racks,omitempty"`
	LeadingRack    string   `json:"leading_rack,omitempty"`
	// Repair is nil if the leader's term has had none.
	Repair *RepairStatus `json:"repair,omitempty"`
}

func decodeDescriptors(encoded []byte) ([]*protocol.Descriptor, error) {
	reader := codec.NewReader(encoded)
	var descriptors []*protocol.Descriptor
	for reader.Len() > 0 {
		descriptors = append(descriptors, protocol.ReadDescriptor(&reader))
	}
	return descriptors, reader.Err()
}
