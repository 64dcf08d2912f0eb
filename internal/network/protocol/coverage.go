package protocol

import "github.com/kalden/kalden/internal/network/quorum"

// ToleratesImages is quorum.Coverage.ToleratesImages for the members of the range.
func (d *Descriptor) ToleratesImages() bool {
	var coverage quorum.Coverage
	for _, replica := range d.Replicas {
		coverage.AddMember(replica.Role, false, false)
	}
	return coverage.ToleratesImages()
}

// CoversEveryQuorum is quorum.Coverage.CoversEveryQuorum for the members of the range.
func (d *Descriptor) CoversEveryQuorum(hasAnswered, isTrusted func(Replica) bool) bool {
	var coverage quorum.Coverage
	for _, replica := range d.Replicas {
		coverage.AddMember(replica.Role, hasAnswered(replica), isTrusted(replica))
	}
	return coverage.CoversEveryQuorum()
}
