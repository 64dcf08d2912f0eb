package quorum

// Role is the part that a replica has in its Raft configuration. Descriptors store its value.
type Role uint8

// Roles. RoleIncoming and RoleOutgoing occur only in a joint configuration.
const (
	RoleVoter Role = iota
	RoleLearner
	RoleIncoming
	RoleOutgoing
)

// CanVote reports whether the replica counts toward a quorum, in either half of a joint configuration.
func (r Role) CanVote() bool { return r != RoleLearner }

// IsOldVoter reports whether the replica is a voter of the configuration that the range has or is leaving.
func (r Role) IsOldVoter() bool { return r == RoleVoter || r == RoleOutgoing }

// IsNewVoter reports whether the replica is a voter of the configuration that the range has or is entering.
func (r Role) IsNewVoter() bool { return r == RoleVoter || r == RoleIncoming }
