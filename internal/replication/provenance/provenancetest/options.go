// Package provenancetest configures package provenance for an in-memory file system.
package provenancetest

import "github.com/kalden/kalden/internal/replication/provenance"

// AnchorFile is the path of the anchor.
const AnchorFile = "/anchors/node.anchor"

// NewOptions returns the options of the node at address, whose files never change their identity.
func NewOptions(address string) provenance.Options {
	return provenance.Options{
		Owner: provenance.Owner{Cluster: "simulated", Address: address}, AllowsUnowned: true, AnchorFile: AnchorFile,
		GetFileID: func(string) (provenance.FileID, error) { return provenance.FileID{}, nil },
	}
}
