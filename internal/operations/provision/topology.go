// Package provision creates and maintains the files of a cluster: one directory per process, to
// copy to its server, one per client, and an operator directory with the keys that sign the rest.
package provision

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kalden/kalden/internal/server/config"
)

// DefaultMemoryMiB is the memory setting of a node unless Settings has another.
const DefaultMemoryMiB = 4096

// Member is a node or a gateway.
type Member struct {
	Name string `json:"name"`
	// Rack is optional for a gateway.
	Rack string `json:"rack,omitempty"`
	// Machine names the server of a node. Default: the host of Address.
	Machine string `json:"machine,omitempty"`
	// Node names the node that shares the machine of a gateway. Default: none.
	Node string `json:"node,omitempty"`
	// Address is the host:port at which the process is reached.
	Address string `json:"address"`
	// ListenAddress is the host:port that the process binds. Default: Address.
	ListenAddress string `json:"listen_address,omitempty"`
	// GRPCListenAddress is the host:port at which a gateway serves only gRPC. Default: see getGRPCListenAddress.
	GRPCListenAddress string `json:"grpc_listen_address,omitempty"`
	// MonitoringAddress is the host:port of a node's metrics and health endpoints. Default: none.
	MonitoringAddress string `json:"monitoring_address,omitempty"`
	// Hosts are further names in a gateway's server certificate, such as that of a load balancer.
	Hosts []string `json:"hosts,omitempty"`
	// CPUAffinity is copied into the process's configuration file.
	CPUAffinity *config.CPUAffinity `json:"cpu_affinity,omitempty"`
}

// Settings are copied into the configuration file of each process. A zero field selects its default.
type Settings struct {
	MemoryMiB         int64            `json:"memory_mib,omitempty"`
	NodeCPUCount      int              `json:"node_cpu_count,omitempty"`
	GatewayCPUCount   int              `json:"gateway_cpu_count,omitempty"`
	TimeoutScale      float64          `json:"timeout_scale,omitempty"`
	IsPinningDisabled bool             `json:"disable_pinning,omitempty"`
	Placement         config.Placement `json:"placement,omitzero"`
	Archive           config.Archive   `json:"archive,omitzero"`
}

// Topology describes a cluster.
type Topology struct {
	Version  int      `json:"version"`
	Nodes    []Member `json:"nodes"`
	Gateways []Member `json:"gateways"`
	// Seeds of a new cluster include the addresses of the first hosts of placement and of the oracle.
	Seeds []string `json:"seeds,omitempty"`
	// EvidenceTailCount and RangesPerTable are those of placement.BootstrapOptions.
	EvidenceTailCount int      `json:"evidence_tail_count,omitempty"`
	RangesPerTable    int      `json:"ranges_per_table,omitempty"`
	Settings          Settings `json:"settings,omitzero"`
}

func (t *Topology) validateFields() error {
	if len(t.Nodes) == 0 || len(t.Gateways) == 0 {
		return fmt.Errorf("nodes=%d gateways=%d: a cluster needs at least one of each", len(t.Nodes), len(t.Gateways))
	}
	var problems []error
	isTaken := map[string]bool{}
	check := func(member Member, problem error) {
		problem = errors.Join(problem, config.ValidateAddress("address", member.Address))
		for _, field := range []string{"name=" + member.Name, "address=" + member.Address} {
			if isTaken[field] {
				problem = errors.Join(problem, fmt.Errorf("%s belongs to another process", field))
			}
			isTaken[field] = true
		}
		if problem != nil {
			problems = append(problems, fmt.Errorf("process %q: %w", member.Name, problem))
		}
	}
	// Two spellings of one rack would count as two failure domains.
	rackSpellings := map[string]string{}
	checkSpelling := func(rack string) error {
		if spelling, isKnown := rackSpellings[strings.ToLower(rack)]; isKnown && spelling != rack {
			return fmt.Errorf("rack=%q differs from rack=%q only in letter case", rack, spelling)
		}
		rackSpellings[strings.ToLower(rack)] = rack
		return nil
	}
	for _, member := range t.Nodes {
		check(member, errors.Join(t.newNodeConfig(member).Validate(), checkSpelling(member.Rack)))
	}
	for _, member := range t.Gateways {
		check(member, errors.Join(t.newGatewayConfig(member).Validate(), checkSpelling(member.Rack)))
	}
	return cmp.Or(problems...)
}

// validateColocations checks Member.Node of the added members. The node of an existing gateway may have left.
func (t *Topology) validateColocations(addedNodes, addedGateways []Member) error {
	for _, node := range addedNodes {
		if node.Node != "" {
			return fmt.Errorf("process %q: node=%q is a field of gateways", node.Name, node.Node)
		}
	}
	for _, gateway := range addedGateways {
		switch index := slices.IndexFunc(t.Nodes, func(node Member) bool { return node.Name == gateway.Node }); {
		case gateway.Node == "":
		case index < 0:
			return fmt.Errorf("process %q: node=%q is not a node of the cluster", gateway.Name, gateway.Node)
		case gateway.Rack != "" && gateway.Rack != t.Nodes[index].Rack:
			return fmt.Errorf("process %q: rack=%q differs from rack=%q of node=%q, which shares its machine", gateway.Name, gateway.Rack, t.Nodes[index].Rack, gateway.Node)
		}
	}
	return nil
}

// validatePreferredRacks applies only to a new cluster, because the last node of a preferred rack may leave later.
func (t *Topology) validatePreferredRacks() error {
	for index, rack := range t.Settings.Placement.PreferredRacks {
		if !slices.ContainsFunc(t.Nodes, func(member Member) bool { return member.Rack == rack }) {
			return fmt.Errorf("settings.placement.preferred_racks[%d]=%q is the rack of no node", index, rack)
		}
	}
	return nil
}

func (t *Topology) newProcessConfig(member Member, cpuCount int) config.Process {
	seeds := t.Seeds
	if len(seeds) == 0 { // Before the bootstrap plan has chosen them.
		seeds = []string{t.Nodes[0].Address}
	}
	return config.Process{
		Version: config.FormatVersion, Name: member.Name, ListenAddress: cmp.Or(member.ListenAddress, member.Address),
		Seeds: seeds, TimeoutScale: cmp.Or(t.Settings.TimeoutScale, 1), CPUCount: cpuCount,
		CPUAffinity: member.CPUAffinity, IsPinningDisabled: t.Settings.IsPinningDisabled,
		ClusterTLS: config.TLSFiles{CAFile: clusterCAFile, CertificateFile: clusterKeyPairFile, KeyFile: clusterKeyPairFile},
	}
}

func (t *Topology) newNodeConfig(member Member) *config.Node {
	return &config.Node{
		Process: t.newProcessConfig(member, t.Settings.NodeCPUCount),
		Rack:    member.Rack, Machine: member.Machine, Address: member.Address, DataDirectory: dataDirectory, MonitoringAddress: member.MonitoringAddress,
		MemoryMiB: cmp.Or(t.Settings.MemoryMiB, DefaultMemoryMiB), Placement: t.Settings.Placement, Archive: t.Settings.Archive,
	}
}

func (t *Topology) newGatewayConfig(member Member) *config.Gateway {
	return &config.Gateway{
		Process:           t.newProcessConfig(member, t.Settings.GatewayCPUCount),
		EvidenceTailCount: cmp.Or(t.EvidenceTailCount, 1),
		Address:           member.Address,
		Rack:              member.Rack,
		Node:              member.Node,
		GRPCListenAddress: member.getGRPCListenAddress(),
		APITLS:            config.TLSFiles{CAFile: apiCAFile, CertificateFile: apiKeyPairFile, KeyFile: apiKeyPairFile},
		CredentialsFile:   credentialsFile,
		SigningKeyFile:    signingKeyFile, CheckpointKeyFile: checkpointKeyFile, EvidenceKeyFile: evidenceKeyFile,
	}
}
