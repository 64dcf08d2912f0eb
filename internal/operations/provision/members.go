package provision

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"reflect"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/network/forwarding"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/server/config"
)

// concurrentWriteCount overlaps the syncs of many small files.
const concurrentWriteCount = 32

// MaxDirectNodeCount is the size of the largest cluster whose nodes get no forwarders.
const MaxDirectNodeCount = 64

func forEachMember(members []Member, visit func(index int, member Member) error) error {
	var group errgroup.Group
	group.SetLimit(concurrentWriteCount)
	for index, member := range members {
		group.Go(func() error { return visit(index, member) })
	}
	return group.Wait()
}

// ApplySettings rewrites the configuration file of every process, if settings are not the current ones.
func (d *Directory) ApplySettings(settings Settings) error {
	if reflect.DeepEqual(settings, d.topology.Settings) {
		return nil
	}
	d.topology.Settings = settings
	if err := d.topology.validateFields(); err != nil {
		return err
	}
	err := errors.Join(
		forEachMember(d.topology.Nodes, func(_ int, member Member) error { return d.writeNodeConfig(member) }),
		forEachMember(d.topology.Gateways, func(_ int, member Member) error { return d.writeGatewayConfig(member) }),
	)
	if err != nil {
		return err
	}
	return d.writeTopology()
}

// RenewCertificates issues new TLS keys and certificates to the named processes, or to all if names
// is empty. It returns the directories that changed.
func (d *Directory) RenewCertificates(names []string) (directories []string, err error) {
	members := slices.Concat(d.topology.Nodes, d.topology.Gateways)
	for _, name := range names {
		if !slices.ContainsFunc(members, func(member Member) bool { return member.Name == name }) {
			return nil, fmt.Errorf("name=%q is neither a node nor a gateway of directory=%q", name, d.Layout)
		}
	}
	for index, member := range members {
		if len(names) > 0 && !slices.Contains(names, member.Name) {
			continue
		}
		directory, issue := d.GetNodeDirectory(member.Name), d.issueNodeCertificate
		if index >= len(d.topology.Nodes) {
			directory, issue = d.GetGatewayDirectory(member.Name), d.issueGatewayCertificates
		}
		if err := issue(member); err != nil {
			return nil, err
		}
		directories = append(directories, directory)
	}
	return directories, nil
}

func (d *Directory) createNode(member Member) error {
	if err := durable.MkdirAll(GetDataDirectory(d.GetNodeDirectory(member.Name)), config.DirectoryMode); err != nil {
		return err
	}
	return errors.Join(
		d.writeTrusted(ClusterAuthority, d.GetNodeDirectory(member.Name)),
		d.issueNodeCertificate(member),
		d.writeNodeConfig(member),
	)
}

// createGateways gives members a new checkpoint key: any earlier one may have been revoked, which only the log records.
func (d *Directory) createGateways(members []Member) error {
	checkpointSigner := evidence.CertifyKey(d.rootKey, evidence.GenerateKey(), evidence.PurposeCheckpoints, evidence.AttestingKeyName)
	return forEachMember(members, func(_ int, member Member) error { return d.createGateway(member, checkpointSigner) })
}

func (d *Directory) createGateway(member Member, checkpointSigner *evidence.Signer) error {
	directory := d.GetGatewayDirectory(member.Name)
	if err := durable.MkdirAll(directory, config.DirectoryMode); err != nil {
		return err
	}
	signer := evidence.CertifyKey(d.rootKey, evidence.GenerateKey(), evidence.PurposeRecords, member.Name)
	return errors.Join(
		d.writeTrusted(ClusterAuthority, directory),
		d.writeTrusted(APIAuthority, directory),
		d.issueGatewayCertificates(member),
		durable.WriteFile(filepath.Join(directory, signingKeyFile), evidence.EncodeSigner(signer), config.SecretMode),
		durable.WriteFile(filepath.Join(directory, checkpointKeyFile), evidence.EncodeSigner(checkpointSigner), config.SecretMode),
		d.copyOperatorFile(evidenceKeyFile, directory, config.PublicMode),
		d.copyOperatorFile(credentialsFile, directory, config.SecretMode),
		d.writeGatewayConfig(member),
	)
}

func (d *Directory) writeNodeConfig(member Member) error {
	var rackAddresses []string
	for _, other := range d.topology.Nodes {
		if other.Rack == member.Rack {
			rackAddresses = append(rackAddresses, other.Address)
		}
	}
	settings := d.topology.newNodeConfig(member)
	if len(d.topology.Nodes) > MaxDirectNodeCount {
		settings.Forwarders = forwarding.ChooseForwarders(member.Address, rackAddresses)
	}
	return config.WriteJSON(GetConfigFile(d.GetNodeDirectory(member.Name)), settings, config.PublicMode)
}

func (d *Directory) writeGatewayConfig(member Member) error {
	return config.WriteJSON(GetConfigFile(d.GetGatewayDirectory(member.Name)), d.topology.newGatewayConfig(member), config.PublicMode)
}

func (d *Directory) issueNodeCertificate(member Member) error {
	_, err := issueCertificate(d.authorities[ClusterAuthority], filepath.Join(d.GetNodeDirectory(member.Name), clusterKeyPairFile),
		transport.NodeUnit, member.Address, member.listHosts(), x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
	return err
}

func (d *Directory) issueGatewayCertificate(member Member) error {
	_, err := issueCertificate(d.authorities[ClusterAuthority], filepath.Join(d.GetGatewayDirectory(member.Name), clusterKeyPairFile),
		transport.GatewayUnit, member.Name, nil, x509.ExtKeyUsageClientAuth)
	return err
}

func (d *Directory) issueAPICertificate(member Member) error {
	_, err := issueCertificate(d.authorities[APIAuthority], filepath.Join(d.GetGatewayDirectory(member.Name), apiKeyPairFile),
		transport.GatewayUnit, member.Name, member.listHosts(), x509.ExtKeyUsageServerAuth)
	return err
}

func (d *Directory) issueGatewayCertificates(member Member) error {
	return errors.Join(d.issueGatewayCertificate(member), d.issueAPICertificate(member))
}

// listHosts returns the subject alternative names of a member whose address has been validated.
func (m Member) listHosts() []string {
	host, _, _ := net.SplitHostPort(m.Address)
	return append([]string{host}, m.Hosts...)
}
