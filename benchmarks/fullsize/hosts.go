package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

const (
	roleNode      = "node"
	roleGateway   = "gateway"
	roleGenerator = "generator"

	nodePort, gatewayPort, monitoringPort = ":7400", ":7401", ":7402"
)

// host is a line of the file hosts: its name or address, its rack, and one or more roles.
type host struct {
	Name, Rack string
	Roles      []string
}

func (h host) hasRole(role string) bool { return slices.Contains(h.Roles, role) }

// getProcessName is the name in the cluster of the host's process with role.
func (h host) getProcessName(role string) string {
	return role + "-" + strings.ReplaceAll(h.Name, ".", "-")
}

func readHosts(directory string) (hosts []host, err error) {
	content, err := os.ReadFile(filepath.Join(directory, "hosts"))
	if err != nil {
		return nil, err
	}
	isUnknownRole := func(role string) bool { return role != roleNode && role != roleGateway && role != roleGenerator }
	for line := range strings.Lines(string(content)) {
		switch fields := strings.Fields(line); {
		case len(fields) == 0:
		case len(fields) < 3 || slices.ContainsFunc(fields[2:], isUnknownRole):
			return nil, fmt.Errorf("hosts has line=%q, expected HOST RACK and one or more of node, gateway and generator", strings.TrimSpace(line))
		default:
			hosts = append(hosts, host{fields[0], fields[1], fields[2:]})
		}
	}
	return hosts, nil
}

// provisionCluster puts a gateway beside the node of its host, if that has one.
func provisionCluster(ctx context.Context, o *options) error {
	hosts, err := readHosts(o.directory)
	if err != nil {
		return err
	}
	topology := provision.Topology{Version: config.FormatVersion}
	if err := json.Unmarshal([]byte(o.settings), &topology.Settings); err != nil {
		return fmt.Errorf("settings=%q: %w", o.settings, err)
	}
	for _, member := range hosts {
		nodeName := ""
		if member.hasRole(roleNode) {
			nodeName = member.getProcessName(roleNode)
			topology.Nodes = append(topology.Nodes, provision.Member{Name: nodeName, Rack: member.Rack, Address: member.Name + nodePort, MonitoringAddress: member.Name + monitoringPort})
		}
		if member.hasRole(roleGateway) {
			topology.Gateways = append(topology.Gateways, provision.Member{Name: member.getProcessName(roleGateway), Node: nodeName, Address: member.Name + gatewayPort})
		}
	}
	path := filepath.Join(o.directory, "topology.json")
	if err := config.WriteJSON(path, topology, config.PublicMode); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, filepath.Join(o.directory, o.binary), "init", "--directory", filepath.Join(o.directory, "cluster"), "--topology", path)
	command.Stderr = os.Stderr
	return command.Run()
}
