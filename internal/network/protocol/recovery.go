package protocol

import "encoding/json"

// FrameRecovery is followed by a JSON RecoveryQuery of a gateway, or the RecoveryAnswer of a node. It
// needs no Raft group, because the oracle's and placement's can be the ones that wait.
const FrameRecovery byte = 5

// WaitCause tells why replicas have no leader.
type WaitCause uint8

// Wait causes.
const (
	// CauseAbsentVoter means that only the awaited store can show that no acknowledged entry is missing.
	CauseAbsentVoter WaitCause = iota
	// CauseLostEntries means that the reporting store has, or may have, lost entries which no other voter can supply.
	CauseLostEntries
	// CauseConflict means that the awaited store has committed other entries at the same indexes.
	CauseConflict
	// CauseNoMajority means that too few voters are up. Accepting a loss cannot end this wait.
	CauseNoMajority
	// CauseIncomplete means that the reporting store leads ranges whose recovery has not ended.
	CauseIncomplete
)

// Wait counts the replicas of one store that wait for the store at Awaited.
type Wait struct {
	Awaited    Location  `json:"awaited"`
	Cause      WaitCause `json:"cause"`
	RangeCount int       `json:"range_count"`
}

// WaitReport holds the waits of one store.
type WaitReport struct {
	Location
	Incarnation uint64 `json:"incarnation"`
	Waits       []Wait `json:"waits"`
}

// RecoveryQuery asks a node for the reports that it has received. The remaining fields are optional.
type RecoveryQuery struct {
	ID uint64 `json:"id"`
	// Addresses asks for the names of these nodes.
	Addresses []string `json:"addresses,omitempty"`
	// NeedsRegistry asks for RecoveryAnswer.Registry.
	NeedsRegistry bool `json:"needs_registry,omitempty"`
	// AbandonedStores are excluded from the cluster forever, and no longer awaited.
	AbandonedStores []StoreID `json:"abandoned_stores,omitempty"`
	// AdoptedStores may convert their directories of storage format 1 without the other hosts of the oracle.
	AdoptedStores []StoreID `json:"adopted_stores,omitempty"`
	// TrustedIncarnations are those of the DiskStates that an operator has confirmed.
	TrustedIncarnations []uint64 `json:"trusted_incarnations,omitempty"`
	// ForceCommands are executed after AbandonedStores.
	ForceCommands []ForceCommand `json:"force_commands,omitempty"`
	// EmptyRanges are created after AbandonedStores, each by its only member. They must be incomplete.
	EmptyRanges []*Descriptor `json:"empty_ranges,omitempty"`
	// MinOutcomeChunk, unless it is zero, asks for RecoveryAnswer.CopiedOutcomes of a gateway that is not in OmittedOwners.
	MinOutcomeChunk uint64    `json:"min_outcome_chunk,omitempty"`
	OmittedOwners   []OwnerID `json:"omitted_owners,omitempty"`
	// Survey asks for the fields of RecoveryAnswer from Store on.
	Survey *ReplicaSurvey `json:"survey,omitempty"`
}

// RecoveryAnswer answers the RecoveryQuery with ID.
type RecoveryAnswer struct {
	ID      uint64       `json:"id"`
	Reports []WaitReport `json:"reports,omitempty"`
	// SharedAnchorCount counts the stores whose anchors are all on the device of their data.
	SharedAnchorCount int `json:"shared_anchor_count,omitempty"`
	// Names maps addresses to node names, as far as the node's placement replica knows them.
	Names map[string]string `json:"names,omitempty"`
	// Registry is the placement.Registry of that replica.
	Registry json.RawMessage `json:"registry,omitempty"`
	// LastOutcomeChunk is the result of the node's outcomecopy.Holder.GetLastNumber, and the next two are those of ReadChunk.
	LastOutcomeChunk uint64 `json:"last_outcome_chunk,omitempty"`
	OutcomeChunk     uint64 `json:"outcome_chunk,omitempty"`
	CopiedOutcomes   []byte `json:"copied_outcomes,omitempty"`

	Store           StoreID           `json:"store,omitempty"`
	AbandonedStores []StoreID         `json:"abandoned_stores,omitempty"`
	Replicas        []SurveyedReplica `json:"replicas,omitempty"`
	// DamagedReplicas are stopped, and no member that is up can rebuild them. They have only Descriptor and Waits.
	DamagedReplicas []SurveyedReplica `json:"damaged_replicas,omitempty"`
	// UnconvertedOracle is the oracle's descriptor in a data directory of storage format 1 that waits for the other hosts.
	UnconvertedOracle *Descriptor `json:"unconverted_oracle,omitempty"`
	// UnknownRanges are those of ReplicaSurvey.Spans that list the store, although it is trusted and has never had their replica.
	UnknownRanges []RangeID `json:"unknown_ranges,omitempty"`
	// Conflicts has the reports with a CauseConflict that the node has had from other stores.
	Conflicts []WaitReport `json:"conflicts,omitempty"`
	// Disk is nil in the answer of a node of wire version 4.
	Disk *DiskState `json:"disk,omitempty"`
	// Creation tells whether the node executes RecoveryQuery.EmptyRanges.
	Creation CreationState `json:"creation,omitempty"`
}

// CreationState describes a store as the host of new empty replicas.
type CreationState uint8

// Creation states.
const (
	// CreationUnsupported is also the state of a node of an earlier release.
	CreationUnsupported CreationState = iota
	CreationIdle
	// CreationPending means that the store is writing a replica which RecoveryAnswer.Replicas does not list yet.
	CreationPending
)

// DiskState tells whether a store is known to be current.
type DiskState struct {
	// Incarnation identifies the process, so that a confirmation cannot apply to a later boot.
	Incarnation uint64 `json:"incarnation"`
	IsTrusted   bool   `json:"is_trusted,omitempty"`
	// CopyEvidence, unless it is empty, is why no operator can make the store trusted.
	CopyEvidence string `json:"copy_evidence,omitempty"`
}
