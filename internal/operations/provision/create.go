package provision

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/server/config"
)

// AdminCredential is the name and identity of the first credential, which has every role.
const AdminCredential = "admin"

// Create writes the files of a new cluster. The directory must have no file of another one.
func (l Layout) Create(topology Topology) error {
	if err := checkNewGatewayHosts(topology.Gateways, nil); err != nil {
		return err
	}
	return l.CreateWithContent(topology, Content{
		RootKey: evidence.GenerateKey(),
		WriteStore: func(dataDirectory string, manifest multiraft.Manifest) error {
			return multiraft.WriteManifest(vfs.Default, dataDirectory, manifest)
		},
	})
}

// Content is what a new cluster starts with.
type Content struct {
	// RootKey is the evidence root key.
	RootKey ed25519.PrivateKey
	// SplitKeys are those of placement.BootstrapOptions.
	SplitKeys [][]byte
	// Seed, if not zero, is that of PlanManifests.
	Seed uint64
	// Identities is the result of config.ReadIdentities in the cluster that this one continues, or nil.
	Identities []byte
	// Callers are the identities that the ledger's records name.
	Callers []string
	// HistoryKey, if not nil, is stored in GetHistoryKeyFile.
	HistoryKey ed25519.PrivateKey
	// WriteStore initializes the data directory of one node. It is called concurrently.
	WriteStore func(dataDirectory string, manifest multiraft.Manifest) error
}

// Validate returns the error for which CreateWithContent would refuse the topology.
func (t Topology) Validate() error {
	_, err := PlanManifests(&t, nil, 0)
	return err
}

// CreateWithContent is Create for a cluster that continues an existing ledger.
func (l Layout) CreateWithContent(topology Topology, content Content) error {
	manifests, err := PlanManifests(&topology, content.SplitKeys, cmp.Or(content.Seed, rand.Uint64()))
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(string(l), config.DirectoryMode); err != nil {
		return err
	}
	for _, name := range []string{operatorDirectory, nodesDirectory, gatewaysDirectory, clientsDirectory, clusterFile} {
		if _, err := os.Lstat(filepath.Join(string(l), name)); err == nil {
			return fmt.Errorf("directory=%q already has %q; a new cluster never overwrites files", l, name)
		}
	}
	directory := &Directory{Layout: l, topology: topology, rootKey: content.RootKey}
	if err := directory.createOperatorFiles(); err != nil {
		return err
	}
	if content.HistoryKey != nil {
		if err := durable.WriteFile(l.GetHistoryKeyFile(), evidence.EncodePrivateKey(content.HistoryKey), config.SecretMode); err != nil {
			return err
		}
	}
	err = forEachMember(topology.Nodes, func(index int, member Member) error {
		if err := directory.createNode(member); err != nil {
			return err
		}
		path, owner := GetDataDirectory(l.GetNodeDirectory(member.Name)), provenance.Owner{Cluster: string(directory.getClusterID()), Address: member.Address, Name: member.Name}
		return errors.Join(provenance.WriteOwner(vfs.Default, path, owner), content.WriteStore(path, manifests[index]))
	})
	if err != nil {
		return err
	}
	if err := directory.createGateways(topology.Gateways); err != nil {
		return err
	}
	if err := directory.createInitialCredentials(content); err != nil {
		return err
	}
	// The topology comes last: its presence means that the directory is complete.
	return directory.writeTopology()
}

// PlanManifests validates topology, draws the store IDs and the initial ranges from seed, and adds the hosts of the system
// ranges to topology.Seeds. Those of another cluster's topology may have no replica, and so could never tell a route.
// Split keys outside the account and request tables change neither the store IDs nor the replicas of system ranges.
func PlanManifests(topology *Topology, splitKeys [][]byte, seed uint64) ([]multiraft.Manifest, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	topology.Version = config.FormatVersion
	if err := cmp.Or(topology.validateFields(), topology.validatePreferredRacks(), topology.validateColocations(topology.Nodes, topology.Gateways)); err != nil {
		return nil, err
	}
	nodes := make([]placement.Node, len(topology.Nodes))
	for index, member := range topology.Nodes {
		nodes[index] = placement.Node{Name: member.Name, Rack: member.Rack, Machine: member.Machine, Address: member.Address, Store: protocol.StoreID(random.Uint64())}
	}
	options := placement.BootstrapOptions{
		TailCount: topology.EvidenceTailCount, RangesPerTable: topology.RangesPerTable, SplitKeys: splitKeys,
		MinHotCopysets: topology.Settings.Placement.MinHotCopysets, HotVoterCount: topology.Settings.Placement.HotVoterCount,
	}
	for _, gateway := range topology.Gateways {
		options.ColocatedNodes = append(options.ColocatedNodes, gateway.Node)
	}
	manifests, err := placement.PlanBootstrap(nodes, options, random)
	if err != nil {
		return nil, err
	}
	topology.Seeds = slices.Clip(topology.Seeds)
	for index, manifest := range manifests {
		if HoldsSystemRange(manifest) && !slices.Contains(topology.Seeds, nodes[index].Address) {
			topology.Seeds = append(topology.Seeds, nodes[index].Address)
		}
	}
	return manifests, nil
}

// HoldsSystemRange reports whether the node of manifest is one of the default seeds.
func HoldsSystemRange(manifest multiraft.Manifest) bool {
	return slices.ContainsFunc(manifest.Descriptors, func(descriptor *protocol.Descriptor) bool {
		return keyspace.GetTable(descriptor.StartKey).IsSystem()
	})
}

func (d *Directory) createOperatorFiles() (err error) {
	// Mkdir fails for the second of two commands that run at the same time.
	if err := durable.Mkdir(filepath.Join(string(d.Layout), operatorDirectory), config.DirectoryMode); err != nil {
		return err
	}
	d.authorities = map[Authority]*keyPair{}
	cluster := newClusterID()
	for _, authority := range []Authority{ClusterAuthority, APIAuthority} {
		if d.authorities[authority], err = createAuthority(authority, cluster); err == nil {
			err = d.authorities[authority].writeSecret(d.getAuthorityFile(authority, signingSuffix))
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(
		durable.WriteFile(d.GetRootKeyFile(), evidence.EncodePrivateKey(d.rootKey), config.SecretMode),
		durable.WriteFile(d.getOperatorFile(evidenceKeyFile), evidence.EncodePublicKey(evidence.GetPublicKey(d.rootKey)), config.PublicMode),
		config.WriteJSON(d.getOperatorFile(credentialsFile), config.CredentialsFile{Version: config.FormatVersion}, config.SecretMode),
	)
}
