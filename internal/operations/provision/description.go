package provision

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/server/config"
)

// Description is what a cluster's directory says about its gateways and clients.
type Description struct {
	GatewayURLs       []string
	Grants            []config.Grant
	RetiredIdentities []string
}

// DescribeCluster reads the directory whose GetRootKeyFile is rootKeyPath. It returns nil if the file is in no such directory, or if no
// gateway there has the checkpoint key checkpointKeyID: a restored cluster shares the root key with its predecessor.
func DescribeCluster(rootKeyPath string, checkpointKeyID evidence.KeyID) (*Description, error) {
	path, err := filepath.Abs(rootKeyPath)
	layout := Layout(filepath.Dir(filepath.Dir(path)))
	if err != nil || layout.GetRootKeyFile() != path {
		return nil, err
	}
	topology, err := layout.ReadTopology()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	description, hasKey := &Description{}, false
	for _, gateway := range topology.Gateways {
		signer, readErr := evidence.ReadSigner(filepath.Join(layout.GetGatewayDirectory(gateway.Name), checkpointKeyFile), evidence.PurposeCheckpoints)
		hasKey = hasKey || readErr == nil && signer.GetKeyID() == checkpointKeyID
		description.GatewayURLs = append(description.GatewayURLs, "https://"+gateway.Address)
	}
	if err != nil || !hasKey {
		return nil, err
	}
	file, err := layout.ReadCredentials()
	if err != nil {
		return nil, err
	}
	description.RetiredIdentities = file.RetiredIdentities
	for _, credential := range file.Credentials {
		description.Grants = append(description.Grants, credential.GetGrant())
	}
	return description, nil
}
