package config

import "fmt"

// Cluster is cluster.json: how a client reaches a cluster and authenticates. `kalden dev` also
// lists its processes in it.
type Cluster struct {
	Version int `json:"version"`
	// CAFile holds the CA of the gateways' server certificates.
	CAFile string `json:"ca_file"`
	// A client authenticates with Token, or with CertificateFile and KeyFile.
	Token           string `json:"token,omitempty"`
	CertificateFile string `json:"certificate_file,omitempty"`
	KeyFile         string `json:"key_file,omitempty"`
	// EvidenceKeyFile is the public half of the evidence root key.
	EvidenceKeyFile string `json:"evidence_key_file"`
	// EvidenceRootKeyFile is the private half. Only `kalden dev` sets it.
	EvidenceRootKeyFile string           `json:"evidence_root_key_file,omitempty"`
	Gateways            []ClusterGateway `json:"gateways"`
	Nodes               []ClusterNode    `json:"nodes,omitempty"`
}

// LocalProcess describes a process of `kalden dev`.
type LocalProcess struct {
	PID int `json:"pid,omitempty"`
	// Command starts the process again, from any working directory.
	Command []string `json:"command,omitempty"`
	LogFile string   `json:"log_file,omitempty"`
}

// ClusterGateway is a gateway in cluster.json.
type ClusterGateway struct {
	Name string `json:"name"`
	URL  string `json:"url"`
	LocalProcess
}

// ClusterNode is a node in cluster.json.
type ClusterNode struct {
	Name          string `json:"name"`
	Rack          string `json:"rack"`
	Address       string `json:"address"`
	DataDirectory string `json:"data_directory"`
	// MonitoringAddress serves /metrics, /healthz and /readyz over plain HTTP.
	MonitoringAddress string `json:"monitoring_address,omitempty"`
	LocalProcess
}

// LoadCluster reads and validates a cluster file. Paths in the result are absolute.
func LoadCluster(path string) (*Cluster, error) {
	cluster := &Cluster{}
	if err := ReadJSON(path, cluster); err != nil {
		return nil, err
	}
	if err := validateMinimum("len(gateways)", len(cluster.Gateways), 1); err != nil {
		return nil, fmt.Errorf("validate %s: %w", path, err)
	}
	return cluster, resolvePaths(path, &cluster.CAFile, &cluster.CertificateFile, &cluster.KeyFile, &cluster.EvidenceKeyFile, &cluster.EvidenceRootKeyFile)
}
