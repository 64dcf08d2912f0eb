package placement

import "github.com/kalden/kalden/internal/network/versions"

// Format4Version is the wire version of the releases that write storage format 4: b2df62df and d6ad2008.
// The stored description of a process, and the initial version of a cluster, can be below it.
const Format4Version versions.Version = 5

// Attributes of a node's Process, from which gateways decide whether the archive needs a repair. Their value is AttributeIsSet.
const (
	// ClipsMasksAttribute marks a node whose release keeps the archived request rows of storage format 3.
	ClipsMasksAttribute = "clips_masks"
	// UnexposedAttribute marks a node whose data directory b2df62df has never opened.
	UnexposedAttribute = "unexposed"
	// DirectUpgradeAttribute marks such a node if an earlier release has opened it.
	DirectUpgradeAttribute = "direct_upgrade"
	// AttributeIsSet is the value of each attribute.
	AttributeIsSet = "true"
)
