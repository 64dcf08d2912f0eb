package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/network/protocol"
)

// MinMemoryMiB is the smallest memory_mib of a node.
const MinMemoryMiB = 16

const stateFileName = "cluster-state.json"

// Process holds the settings that nodes and gateways have in common.
type Process struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	// ListenAddress is the host:port of the node protocol (node) or of the API (gateway).
	ListenAddress string `json:"listen_address"`
	// Seeds are the advertised addresses of the nodes that are asked for routes first.
	Seeds []string `json:"seeds"`
	// TimeoutScale multiplies all failure-detection intervals. Zero means 1.
	TimeoutScale float64 `json:"timeout_scale"`
	// CPUCount sets GOMAXPROCS. Zero means all cores.
	CPUCount int `json:"cpu_count"`
	// CPUAffinity replaces the automatic choice of a CPU for the event loop (journal/decisions/cpu-affinity.md). It is nil by
	// default, and gains nothing over that choice. Set it where other programs have fixed CPUs.
	CPUAffinity *CPUAffinity `json:"cpu_affinity,omitempty"`
	// IsPinningDisabled turns the automatic choice off, for a machine on which another tool sets the affinity of threads.
	IsPinningDisabled bool `json:"disable_pinning,omitempty"`
	// ClusterTLS authenticates the process to nodes, and nodes to it.
	ClusterTLS TLSFiles `json:"cluster_tls"`
	// StateFile is where the process saves what it learns about the cluster: stateFileName, beside the configuration file.
	StateFile string `json:"-"`
	// ServerGeneration is read from ServerGenerationFileName. The cluster refuses a replaced server, whose value is lower.
	ServerGeneration uint64 `json:"-"`
}

// Node is the configuration file of `kalden node`.
type Node struct {
	Process
	Rack string `json:"rack"`
	// Machine names the server that runs the node. Default: the host of Address.
	Machine string `json:"machine,omitempty"`
	// Address is the host:port at which other processes reach the node.
	Address       string `json:"address"`
	DataDirectory string `json:"data_directory"`
	// AnchorDirectory holds the anchor, which reveals an old copy of DataDirectory. Default: the
	// flag --anchor-directory, or the directory of this file.
	AnchorDirectory string `json:"anchor_directory,omitempty"`
	// Forwarders are the addresses of the nodes that carry this one's reports, in order of preference.
	Forwarders []string `json:"forwarders,omitempty"`
	// MemoryMiB sizes all caches and buffers.
	MemoryMiB int64 `json:"memory_mib"`
	// MonitoringAddress is the host:port of the metrics and health endpoints. Empty disables them.
	MonitoringAddress string    `json:"monitoring_address,omitempty"`
	Placement         Placement `json:"placement"`
	Archive           Archive   `json:"archive,omitzero"`
}

// Gateway is the configuration file of `kalden gateway`.
type Gateway struct {
	Process
	// Rack, if set, is the rack or site of the gateway. Clients prefer the gateways of the rack that holds the leaders.
	Rack string `json:"rack,omitempty"`
	// Node, if set, names the node that shares the gateway's machine. Placement prefers that node as a leader while the gateway is ready.
	Node string `json:"node,omitempty"`
	// Address is the host:port at which clients reach the API. Default: ListenAddress.
	Address string `json:"address,omitempty"`
	// GRPCListenAddress, if set, is a further host:port that serves only gRPC, with less CPU time per call.
	GRPCListenAddress string `json:"grpc_listen_address,omitempty"`
	// EvidenceTailCount is the number of evidence tails that the cluster was created with.
	EvidenceTailCount int `json:"evidence_tail_count"`
	// MaxTailRate is the number of records per second above which tails are added. Zero selects the default.
	MaxTailRate int `json:"max_tail_rate,omitempty"`
	// TailShrinkAfter is the period of low rates after which those tails are removed. Zero selects the default.
	TailShrinkAfter Duration `json:"tail_shrink_after,omitempty"`
	// SignatureBatchSize is the most records under one signature. Zero selects the default. 1 signs
	// each record, for consumers that cannot check a batch proof, at about 23 µs more CPU per
	// transfer (journal/decisions/batch-signatures.md).
	SignatureBatchSize int `json:"signature_batch_size,omitempty"`
	// TrustKeyIndex lets the gateway post before the archive repair has checked the key indexes. It ends that outage, but
	// a key can pay again if b2df62df has built an index from replicas that lacked it (journal/bugs/upgrade-deleted-archived-requests.md).
	TrustKeyIndex bool `json:"trust_key_index,omitempty"`
	// TrustArchive states that no process of b2df62df has ever run in the cluster. A review of the archive then accepts the keys that no
	// index decides. If that is wrong, such a key can pay again (journal/bugs/review-accepted-undecided-keys.md).
	TrustArchive bool `json:"trust_archive,omitempty"`
	// APITLS holds the server certificate of the API and the CA of client certificates.
	APITLS          TLSFiles `json:"api_tls"`
	CredentialsFile string   `json:"credentials_file"`
	// SigningKeyFile signs evidence records, and CheckpointKeyFile signs checkpoints. Each holds a
	// private key and its certificate by the evidence root key.
	SigningKeyFile    string `json:"signing_key_file"`
	CheckpointKeyFile string `json:"checkpoint_key_file"`
	// EvidenceKeyFile is the public half of the evidence root key.
	EvidenceKeyFile string `json:"evidence_key_file"`
}

// GetTiming returns the failure-detection intervals of the process.
func (p *Process) GetTiming() protocol.Timing { return protocol.Timing{Scale: p.TimeoutScale} }

// GetURL returns the URL of the API, or "" if the configuration names no host.
func (g *Gateway) GetURL() string {
	address := cmp.Or(g.Address, g.ListenAddress)
	if ValidateAddress("address", address) != nil {
		return ""
	}
	return "https://" + address
}

// GetMemoryBytes returns MemoryMiB in bytes.
func (n *Node) GetMemoryBytes() int64 { return n.MemoryMiB << 20 }

// LoadNode reads and validates a node's configuration. Paths in the result are absolute.
func LoadNode(path string) (*Node, error) {
	node := &Node{}
	if err := loadProcess(path, node, &node.Process, &node.DataDirectory, &node.AnchorDirectory); err != nil {
		return nil, err
	}
	return node, nil
}

// LoadGateway reads and validates a gateway's configuration. Paths in the result are absolute.
func LoadGateway(path string) (*Gateway, error) {
	gateway := &Gateway{}
	err := loadProcess(path, gateway, &gateway.Process,
		&gateway.APITLS.CAFile, &gateway.APITLS.CertificateFile, &gateway.APITLS.KeyFile, &gateway.CredentialsFile,
		&gateway.SigningKeyFile, &gateway.CheckpointKeyFile, &gateway.EvidenceKeyFile)
	if err != nil {
		return nil, err
	}
	return gateway, nil
}

func loadProcess(path string, file interface{ Validate() error }, process *Process, paths ...*string) error {
	if err := ReadJSON(path, file); err != nil {
		return err
	}
	if err := file.Validate(); err != nil {
		return fmt.Errorf("validate %s: %w", path, err)
	}
	generation, err := ReadServerGeneration(filepath.Dir(path))
	if err != nil {
		return err
	}
	process.StateFile, process.ServerGeneration = stateFileName, generation
	return resolvePaths(path, append(paths, &process.StateFile, &process.ClusterTLS.CAFile, &process.ClusterTLS.CertificateFile, &process.ClusterTLS.KeyFile)...)
}

// Validate returns an error for each field with an unusable value.
func (n *Node) Validate() error {
	problems := []error{
		n.validateFields(), ValidateName("rack", n.Rack), ValidateAddress("address", n.Address),
		validatePresent("data_directory", n.DataDirectory), validateMinimum("memory_mib", n.MemoryMiB, MinMemoryMiB),
		validateMiB("memory_mib", n.MemoryMiB), n.Placement.validateFields(), n.Archive.validateFields(),
	}
	if n.Machine != "" {
		problems = append(problems, ValidateName("machine", n.Machine))
	}
	if n.MonitoringAddress != "" {
		problems = append(problems, validateListenAddress("monitoring_address", n.MonitoringAddress))
	}
	for index, forwarder := range n.Forwarders {
		problems = append(problems, ValidateAddress(fmt.Sprintf("forwarders[%d]", index), forwarder))
	}
	return errors.Join(problems...)
}

// Validate returns an error for each field with an unusable value.
func (g *Gateway) Validate() error {
	var addressErr error
	if g.GRPCListenAddress != "" {
		addressErr = validateListenAddress("grpc_listen_address", g.GRPCListenAddress)
	}
	if g.Address != "" {
		addressErr = errors.Join(addressErr, ValidateAddress("address", g.Address))
	}
	var locationErr error
	if g.Rack != "" {
		locationErr = ValidateName("rack", g.Rack)
	}
	if g.Node != "" {
		locationErr = errors.Join(locationErr, ValidateName("node", g.Node))
	}
	return errors.Join(
		g.validateFields(), addressErr, locationErr, g.APITLS.validateFields("api_tls"),
		validateMinimum("evidence_tail_count", g.EvidenceTailCount, 1),
		validateMinimum("max_tail_rate", g.MaxTailRate, 0),
		validateMinimum("tail_shrink_after", time.Duration(g.TailShrinkAfter), 0),
		validateSignatureBatchSize(g.SignatureBatchSize),
		validatePresent("credentials_file", g.CredentialsFile),
		validatePresent("signing_key_file", g.SigningKeyFile),
		validatePresent("checkpoint_key_file", g.CheckpointKeyFile),
		validatePresent("evidence_key_file", g.EvidenceKeyFile),
	)
}

func validateSignatureBatchSize(size int) error {
	if size < 0 || size > evidence.MaxBatchSize {
		return fmt.Errorf("signature_batch_size=%d must be from 0 to %d", size, evidence.MaxBatchSize)
	}
	return nil
}

func (p *Process) validateFields() error {
	problems := []error{
		ValidateName("name", p.Name), validateListenAddress("listen_address", p.ListenAddress),
		validateMinimum("timeout_scale", p.TimeoutScale, 0), validateMinimum("cpu_count", p.CPUCount, 0),
		validateMinimum("len(seeds)", len(p.Seeds), 1), p.ClusterTLS.validateFields("cluster_tls"), p.CPUAffinity.validateFields(),
	}
	for index, seed := range p.Seeds {
		problems = append(problems, ValidateAddress(fmt.Sprintf("seeds[%d]", index), seed))
	}
	return errors.Join(problems...)
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// ValidateName checks the name of a process, rack, identity or credential. Names are used as file names.
func ValidateName(field, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s=%q must be 1 to 64 characters of [A-Za-z0-9._-], starting with a letter or digit", field, name)
	}
	return nil
}

// ValidateAddress checks a host:port that other processes connect to.
func ValidateAddress(field, address string) error {
	if host, _, err := net.SplitHostPort(address); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return fmt.Errorf("%s=%q must name a host that other processes can reach", field, address)
	}
	return validateListenAddress(field, address)
}

func validateListenAddress(field, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%s=%q must be host:port: %w", field, address, err)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("%s=%q must have a port from 1 to 65535", field, address)
	}
	return nil
}

func validatePresent(field, value string) error {
	if value == "" {
		return fmt.Errorf("%s is required", field)
	}
	return nil
}

func validateMinimum[T int | ~int64 | float64](field string, value, minimum T) error {
	if value < minimum {
		return fmt.Errorf("%s=%v must be at least %v", field, value, minimum)
	}
	return nil
}

// maxMiB is 4 TiB. A larger value is a number of bytes or KiB.
const maxMiB = 4 << 20

func validateMiB[T int64 | uint64](field string, value T) error {
	if value >= maxMiB {
		return fmt.Errorf("%s=%d must be below %d: its unit is MiB, not bytes", field, value, maxMiB)
	}
	return nil
}
