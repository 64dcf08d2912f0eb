package raftlog

// Position identifies an entry in the log of one range.
type Position struct{ Index, Term uint64 }

// IsBefore orders positions as an election does.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}
