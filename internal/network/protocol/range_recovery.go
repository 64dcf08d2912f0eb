package protocol

// RecoveryStage tells how far the recovery of a range from one replica has come. The values are stored.
type RecoveryStage uint8

// Recovery stages, in order. A range at any stage but StageComplete answers only the operations of its recovery.
const (
	StageComplete RecoveryStage = iota
	// StageForced means that the survivor has become the only voter.
	StageForced
	// StageMeasured means that all lost ranges have been forced, and this one accepts the outcomes that it lacks.
	StageMeasured
	// StageReplayed means that the range has all outcomes that can be established.
	StageReplayed
)

// RangeRecovery is the replicated progress of a recovery.
type RangeRecovery struct {
	Stage RecoveryStage `json:"stage"`
	// Timestamp is the watermark: a bound up to which the survivor's committed entries had every outcome. The force
	// sets it, and from StageMeasured on it never changes. It bounds commit timestamps in an account range, and start timestamps elsewhere.
	Timestamp uint64 `json:"timestamp"`
	// IsWatermark states that Timestamp is no estimate of an earlier release. Each force since storage format 4 sets it.
	IsWatermark bool `json:"is_watermark,omitempty"`
}

// WatermarkUnit divides every watermark. Without RangeRecovery.IsWatermark, only that tells one from an estimate.
const WatermarkUnit = 1 << 24

// GetWatermark returns Timestamp, or 0 for an estimate, which proves nothing.
func (r RangeRecovery) GetWatermark() uint64 {
	if !r.IsWatermark && r.Timestamp%WatermarkUnit != 0 {
		return 0
	}
	return r.Timestamp
}

// IsIncomplete reports whether the range may lack entries that it has committed.
func (d *Descriptor) IsIncomplete() bool { return d.Recovery.Stage != StageComplete }

// ReplicaSurvey selects the replicas that a RecoveryAnswer lists: the incomplete ones, and those that match a field.
type ReplicaSurvey struct {
	// LacksQuorum selects the replicas without a leader or without a quorum of members that are up.
	LacksQuorum bool `json:"lacks_quorum,omitempty"`
	// Spans selects the replicas that overlap one of these descriptors.
	Spans []*Descriptor `json:"spans,omitempty"`
	// ExtentTimestamp, unless it is nil, asks the replicas of Spans for their Extent after that start timestamp.
	ExtentTimestamp *uint64 `json:"extent_timestamp,omitempty"`
	// Read, unless it is empty, is an operation that each listed replica of its key answers from the entries that it has applied.
	Read []byte `json:"read,omitempty"`
}

// ReplicaExtent is what a replica would have after a force.
type ReplicaExtent struct {
	// Watermark would be RangeRecovery.Timestamp.
	Watermark uint64 `json:"watermark"`
	// With ListsAttempts, StartTimestamps has, in order, at least the attempts after both Watermark and ReplicaSurvey.ExtentTimestamp
	// of which an evidence range has a row, a lock or an unapplied prewrite.
	ListsAttempts   bool     `json:"lists_attempts,omitempty"`
	StartTimestamps []uint64 `json:"start_timestamps,omitempty"`
}

// SurveyedReplica describes a running replica.
type SurveyedReplica struct {
	Descriptor  *Descriptor `json:"descriptor"`
	Term        uint64      `json:"term"`
	CommitIndex uint64      `json:"commit_index"`
	LastIndex   uint64      `json:"last_index"`
	LastTerm    uint64      `json:"last_term"`
	// IsTrusted is set if the log is known to have every committed entry that the replica has acknowledged, and Descriptor every change that it knows to be committed.
	IsTrusted bool `json:"is_trusted,omitempty"`
	// Waits is set for a replica without a leader.
	Waits []Wait `json:"waits,omitempty"`
	// State is that of a multiraft.StateDescriber.
	State []byte `json:"state,omitempty"`
	// Extent and ReadResult are nil unless the survey asks for them. Like State, they are absent while the replica runs a job.
	Extent     *ReplicaExtent `json:"extent,omitempty"`
	ReadResult []byte         `json:"read_result,omitempty"`
}

// ForceCommand makes a replica the only voter of its range, unless Lossless is set. It has no effect unless the replica is still in
// Term, and the range has no quorum without the abandoned stores and BlockedStores.
type ForceCommand struct {
	Store   StoreID `json:"store"`
	RangeID RangeID `json:"range_id"`
	Term    uint64  `json:"term"`
	// KeptIndex is the last entry to keep, unless the replica has committed more or has fewer.
	KeptIndex uint64 `json:"kept_index"`
	// EndKey, if it is below the end of the range, drops the rows from that key on. It must be a valid split key.
	EndKey []byte `json:"end_key"`
	// Newest has the highest Generation, Epoch and NextReplicaID that are known for the span.
	Newest *Descriptor `json:"newest"`
	// BlockedStores have a replica that may have lost entries which no other has, and therefore elects no leader.
	BlockedStores []StoreID `json:"blocked_stores,omitempty"`
	// Watermark and IsWatermark are set by the replica, for its RangeRecovery.
	Watermark   uint64 `json:"watermark,omitempty"`
	IsWatermark bool   `json:"is_watermark,omitempty"`
	// Operation, if not empty, is applied to the state machine before the range serves again.
	Operation []byte `json:"operation,omitempty"`
	// Lossless is nil unless the range has six voters.
	Lossless *LosslessForce `json:"lossless,omitempty"`
}

// LosslessForce states that a log has every committed entry if it has one of KeptTerm at ForceCommand.KeptIndex.
// The range then stays complete, and keeps all members but those on LostStores.
type LosslessForce struct {
	KeptTerm   uint64    `json:"kept_term"`
	LostStores []StoreID `json:"lost_stores"`
}

// ForcedCounterGap is what a force that can lose entries adds to the counters of a descriptor.
// It exceeds the splits and membership changes that only the lost replicas can know.
const ForcedCounterGap = 1 << 10
