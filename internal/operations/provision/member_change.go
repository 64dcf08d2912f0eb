package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/server/config"
)

// retiredDirectory receives the directories of removed members, which may hold data.
const retiredDirectory = "retired"

// MemberChange removes and adds members. A name that it both removes and adds is replaced.
type MemberChange struct {
	RemovedNames    []string
	Nodes, Gateways []Member
	// Seeds, unless empty, are those of the running cluster, and replace Topology.Seeds.
	Seeds []string
	// KeepsData makes a replaced node start with the data directory that the cluster's directory has for it.
	KeepsData bool
}

// ApplyChange returns the topology after change, or the reason why that is invalid. A replaced member keeps
// its position, from which the forwarders are chosen.
func (t Topology) ApplyChange(change MemberChange) (Topology, error) {
	if err := checkNewGatewayHosts(change.Gateways, t.Gateways); err != nil {
		return t, err
	}
	changeMembers := func(members, added []Member) (changed []Member) {
		added = slices.Clone(added)
		for _, member := range members {
			if !slices.Contains(change.RemovedNames, member.Name) {
				changed = append(changed, member)
			} else if index := slices.IndexFunc(added, func(other Member) bool { return other.Name == member.Name }); index >= 0 {
				changed, added = append(changed, added[index]), slices.Delete(added, index, index+1)
			}
		}
		return append(changed, added...)
	}
	remainingNodes := changeMembers(t.Nodes, nil)
	if len(change.Seeds) > 0 {
		t.Seeds = change.Seeds
	} else if len(remainingNodes) > 0 && len(t.Seeds) > 0 {
		// Without the cluster's seeds, each removed one is exchanged for a remaining node.
		t.Seeds = slices.Clone(t.Seeds)
		for _, removed := range t.Nodes {
			seedIndex := slices.Index(t.Seeds, removed.Address)
			spareIndex := slices.IndexFunc(remainingNodes, func(node Member) bool { return !slices.Contains(t.Seeds, node.Address) })
			if seedIndex >= 0 && spareIndex >= 0 && slices.Contains(change.RemovedNames, removed.Name) {
				t.Seeds[seedIndex] = remainingNodes[spareIndex].Address
			}
		}
	}
	t.Nodes, t.Gateways = changeMembers(t.Nodes, change.Nodes), changeMembers(t.Gateways, change.Gateways)
	return t, cmp.Or(t.validateFields(), t.validateColocations(change.Nodes, change.Gateways))
}

// AddMembers is ChangeMembers without a removal.
func (d *Directory) AddMembers(nodes, gateways []Member) error {
	return d.ChangeMembers(MemberChange{Nodes: nodes, Gateways: gateways})
}

// ChangeMembers moves the directories of removed members to retiredDirectory, and writes those of the added ones. A new
// node has an empty data directory, and joins through the seeds. The topology comes last, so a failed change can be repeated.
func (d *Directory) ChangeMembers(change MemberChange) error {
	topology, err := d.topology.ApplyChange(change)
	if err == nil && len(change.Nodes) > 0 {
		err = d.checkHotVoterCount()
	}
	if err != nil {
		return err
	}
	generation, err := d.updateServerGeneration(change)
	if err != nil {
		return err
	}
	for _, name := range change.RemovedNames {
		if _, isMember := d.topology.FindMember(name); !isMember || change.KeepsData {
			continue
		}
		if err := errors.Join(d.retireDirectory(d.GetNodeDirectory(name)), d.retireDirectory(d.GetGatewayDirectory(name))); err != nil {
			return err
		}
	}
	d.topology = topology
	err = errors.Join(
		forEachMember(change.Nodes, func(_ int, member Member) error { return d.createNode(member) }),
		d.createGateways(change.Gateways),
	)
	if err == nil && generation > 0 {
		err = errors.Join(
			forEachMember(change.Nodes, func(_ int, member Member) error {
				return config.WriteServerGeneration(d.GetNodeDirectory(member.Name), generation)
			}),
			forEachMember(change.Gateways, func(_ int, member Member) error {
				return config.WriteServerGeneration(d.GetGatewayDirectory(member.Name), generation)
			}),
		)
	}
	if err == nil {
		err = d.updateClusterFiles(change)
	}
	if err != nil {
		return err
	}
	return d.writeTopology()
}

// updateServerGeneration returns the server generation of the members that change adds. It rises whenever one is removed or replaced.
func (d *Directory) updateServerGeneration(change MemberChange) (uint64, error) {
	if len(change.RemovedNames) == 0 {
		return config.ReadServerGeneration(d.getOperatorFile(""))
	}
	return d.RaiseServerGeneration()
}

// RaiseServerGeneration returns a server generation that is above those of all members, and not above those of later ones.
func (d *Directory) RaiseServerGeneration() (uint64, error) {
	generation, err := config.ReadServerGeneration(d.getOperatorFile(""))
	if err != nil {
		return 0, err
	}
	// With the time, it also rises in an operator directory that was restored from a backup.
	generation = max(generation+1, uint64(time.Now().Unix()))
	return generation, config.WriteServerGeneration(d.getOperatorFile(""), generation)
}

func (d *Directory) retireDirectory(path string) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	parent := filepath.Join(string(d.Layout), retiredDirectory)
	if err := durable.MkdirAll(parent, config.DirectoryMode); err != nil {
		return err
	}
	return durable.Rename(path, filepath.Join(parent, fmt.Sprintf("%s-%s", filepath.Base(path), time.Now().UTC().Format("20060102T150405.000000"))))
}

// updateClusterFiles applies the change of gateways to the cluster files that the operator has not deleted.
func (d *Directory) updateClusterFiles(change MemberChange) error {
	credentials, err := d.ListCredentials()
	if err != nil {
		return err
	}
	for _, credential := range credentials {
		var cluster config.Cluster
		if err := config.ReadJSON(d.GetClusterFile(credential.Name), &cluster); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		listedCount := len(cluster.Gateways)
		cluster.Gateways = slices.DeleteFunc(cluster.Gateways, func(listed config.ClusterGateway) bool {
			return slices.Contains(change.RemovedNames, listed.Name) || slices.ContainsFunc(change.Gateways, func(added Member) bool { return added.Name == listed.Name })
		})
		if len(cluster.Gateways) == listedCount && len(change.Gateways) == 0 {
			continue
		}
		added := change.Gateways
		if len(cluster.Gateways) == 0 {
			added = d.topology.Gateways
		}
		for _, gateway := range added {
			cluster.Gateways = append(cluster.Gateways, config.ClusterGateway{Name: gateway.Name, URL: "https://" + gateway.Address})
		}
		if err := config.WriteJSON(d.GetClusterFile(credential.Name), cluster, config.SecretMode); err != nil {
			return err
		}
	}
	return nil
}
