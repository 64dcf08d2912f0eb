package provision

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/base/textfile"
	"github.com/kalden/kalden/internal/server/config"
)

// Subdirectories of a cluster's directory.
const (
	operatorDirectory = "operator"
	nodesDirectory    = "nodes"
	gatewaysDirectory = "gateways"
	clientsDirectory  = "clients"
)

// Files that only the operator directory has.
const (
	topologyFile   = "topology.json"
	rootKeyFile    = "evidence-root.key"
	lockFile       = "lock"
	historyKeyFile = "history.key"
)

// Files of processes and clients. A .pem file holds a certificate and its private key.
const (
	configFile         = "config.json"
	clusterFile        = "cluster.json"
	dataDirectory      = "data"
	clusterCAFile      = string(ClusterAuthority) + trustedSuffix
	apiCAFile          = string(APIAuthority) + trustedSuffix
	clusterKeyPairFile = "cluster.pem"
	apiKeyPairFile     = "api.pem"
	credentialsFile    = "credentials.json"
	signingKeyFile     = "signing.key"
	checkpointKeyFile  = "checkpoint.key"
	evidenceKeyFile    = "evidence-root.pub"
)

// Layout is the path of a cluster's directory.
type Layout string

// GetNodeDirectory returns the directory to copy to the server of node name.
func (l Layout) GetNodeDirectory(name string) string {
	return filepath.Join(string(l), nodesDirectory, name)
}

// GetGatewayDirectory returns the directory to copy to the server of gateway name.
func (l Layout) GetGatewayDirectory(name string) string {
	return filepath.Join(string(l), gatewaysDirectory, name)
}

// GetClusterFile returns the cluster file of credential name.
func (l Layout) GetClusterFile(name string) string {
	return filepath.Join(string(l), clientsDirectory, name, clusterFile)
}

// GetRootKeyFile returns the file of the evidence root key.
func (l Layout) GetRootKeyFile() string { return l.getOperatorFile(rootKeyFile) }

// GetHistoryKeyFile returns the file of the key that attaches the history, which only a restore from a snapshot writes.
func (l Layout) GetHistoryKeyFile() string { return l.getOperatorFile(historyKeyFile) }

// GetLayoutOfClusterFile returns the directory of which path is a GetClusterFile, or the cluster file of `kalden dev`.
func GetLayoutOfClusterFile(path string) (Layout, error) {
	path, err := filepath.Abs(path)
	directory := filepath.Dir(path)
	if parent := filepath.Dir(directory); filepath.Base(parent) == clientsDirectory {
		directory = filepath.Dir(parent)
	}
	return Layout(directory), err
}

func (l Layout) getOperatorFile(name string) string {
	return filepath.Join(string(l), operatorDirectory, name)
}

// GetConfigFile returns the configuration file in the directory of a process.
func GetConfigFile(processDirectory string) string {
	return filepath.Join(processDirectory, configFile)
}

// GetDataDirectory returns the data directory in the directory of a node.
func GetDataDirectory(nodeDirectory string) string {
	return filepath.Join(nodeDirectory, dataDirectory)
}

// ReadTopology reads the topology of the cluster. The error is fs.ErrNotExist if there is no cluster.
func (l Layout) ReadTopology() (topology Topology, err error) {
	if err := config.ReadJSON(l.getOperatorFile(topologyFile), &topology); err != nil {
		return topology, fmt.Errorf("directory=%q was not created by `kalden init` or `kalden dev`: %w", l, err)
	}
	return topology, nil
}

// Directory is a cluster's directory that is open for changes.
type Directory struct {
	Layout
	topology Topology
	// authorities holds the CAs that sign.
	authorities map[Authority]*keyPair
	rootKey     ed25519.PrivateKey
}

// Update calls change with the cluster's directory, which no other process changes meanwhile.
func (l Layout) Update(change func(*Directory) error) error {
	if _, err := l.ReadTopology(); err != nil {
		return err
	}
	lock, err := vfs.Default.Lock(l.getOperatorFile(lockFile))
	if err != nil {
		return fmt.Errorf("another command is changing directory=%q: %w", l, err)
	}
	defer lock.Close()
	// A command that failed may have left a key or a topology that is visible, but not durable.
	if err := durable.SyncDirectory(l.getOperatorFile("")); err != nil {
		return err
	}
	directory := &Directory{Layout: l, authorities: map[Authority]*keyPair{}}
	var problems [4]error
	directory.topology, problems[0] = l.ReadTopology()
	directory.authorities[ClusterAuthority], problems[1] = loadKeyPair(directory.getAuthorityFile(ClusterAuthority, signingSuffix))
	directory.authorities[APIAuthority], problems[2] = loadKeyPair(directory.getAuthorityFile(APIAuthority, signingSuffix))
	directory.rootKey, problems[3] = evidence.ReadPrivateKey(l.GetRootKeyFile())
	if err := errors.Join(problems[:]...); err != nil {
		return err
	}
	if err := directory.createMemberDirectories(); err != nil {
		return err
	}
	return change(directory)
}

// createMemberDirectories lets a copy of only the operator directory receive the changed files of each process.
func (d *Directory) createMemberDirectories() (err error) {
	for _, member := range d.topology.Nodes {
		err = errors.Join(err, createMissingDirectory(d.GetNodeDirectory(member.Name)))
	}
	for _, member := range d.topology.Gateways {
		err = errors.Join(err, createMissingDirectory(d.GetGatewayDirectory(member.Name)))
	}
	return err
}

// createMissingDirectory syncs nothing if path exists, because a cluster can have thousands of members.
func createMissingDirectory(path string) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.MkdirAll(path, config.DirectoryMode)
}

func (d *Directory) writeTopology() error {
	return config.WriteJSON(d.getOperatorFile(topologyFile), d.topology, config.PublicMode)
}

// copyOperatorFile copies file name from the operator directory into directory.
func (d *Directory) copyOperatorFile(name, directory string, mode fs.FileMode) error {
	content, err := textfile.ReadFile(d.getOperatorFile(name))
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, name), content, mode)
}
