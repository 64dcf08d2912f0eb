package recovery

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

const (
	surveyTimeout  = time.Second
	routePageCount = 1000
)

type surveyedReplica struct {
	protocol.SurveyedReplica
	protocol.Location
}

// clusterSurvey holds the answers of all nodes that are up.
type clusterSurvey struct {
	// answers, stores and names are by address.
	answers           map[string]protocol.RecoveryAnswer
	stores            map[string]protocol.StoreID
	names             map[string]string
	abandoned         []protocol.StoreID
	replicas, damaged []surveyedReplica
	// unconverted holds the replicas of the oracle in data directories of storage format 1.
	unconverted []surveyedReplica
}

func (c *clusterSurvey) getName(address string) string { return cmp.Or(c.names[address], address) }

func (c *clusterSurvey) isUp(member protocol.Replica) bool {
	return c.stores[member.Address] == member.Store
}

func (c *clusterSurvey) lacksQuorum(descriptor *protocol.Descriptor) bool {
	return !descriptor.HasQuorum(c.isUp)
}

// requireSurvivorOfEachKey finds the ranges without a survivor, which only the directory would list.
func (c *clusterSurvey) requireSurvivorOfEachKey() error {
	var bounds [][2][]byte
	for _, answer := range c.answers {
		if slices.Contains(c.abandoned, answer.Store) || answer.Store == 0 {
			continue
		}
		if answer.ReplicaBounds == nil {
			return nil
		}
		bounds = append(bounds, answer.ReplicaBounds...)
	}
	slices.SortFunc(bounds, func(first, second [2][]byte) int { return bytes.Compare(first[0], second[0]) })
	key := keyspace.TablePlacement.GetStartKey()
	for _, next := range bounds {
		if bytes.Compare(next[0], key) <= 0 && bytes.Compare(next[1], key) > 0 {
			key = next[1]
		}
	}
	if bytes.Compare(key, keyspace.TableJournal.GetEndKey()) >= 0 {
		return nil
	}
	return fmt.Errorf("%w: the %s range at key=%x has no surviving replica; bring back one of its disks, or restore a backup",
		ErrRefused, convertRange(&protocol.Descriptor{StartKey: key}, "").Table, key)
}

// gatewayRegistry unites the registries of all surveyed nodes.
type gatewayRegistry struct {
	// urls is indexed by name.
	urls map[string]string
	// removalTimestamp is the highest of those registries.
	removalTimestamp uint64
}

// nodeSurveyor asks all nodes about their replicas.
type nodeSurveyor struct {
	gateway *core.Core
	task    *eventloop.Task
	// silentAddresses have not answered a survey, and would delay each further one by its timeout.
	silentAddresses []string
	hasSurveyed     bool
	gateways        gatewayRegistry
}

func newNodeSurveyor(gateway *core.Core, task *eventloop.Task) *nodeSurveyor {
	return &nodeSurveyor{gateway: gateway, task: task, gateways: gatewayRegistry{urls: map[string]string{}}}
}

// surveyNodes needs no Raft group. It also asks the nodes that only the answers name.
func (s *nodeSurveyor) surveyNodes(query protocol.RecoveryQuery) *clusterSurvey {
	c := &clusterSurvey{answers: map[string]protocol.RecoveryAnswer{}, stores: map[string]protocol.StoreID{}, names: map[string]string{}}
	query.NeedsRegistry = true
	isAsked, addresses := map[string]bool{}, s.gateway.Recovery.ListKnownNodes()
	for len(addresses) > 0 {
		for _, address := range addresses {
			isAsked[address] = true
		}
		addresses = slices.DeleteFunc(addresses, func(address string) bool { return slices.Contains(s.silentAddresses, address) })
		if len(addresses) == 0 {
			break
		}
		answers := s.gateway.Recovery.CollectAnswers(s.task, addresses, query, s.gateway.Timing.Apply(surveyTimeout))
		// Only the first survey marks nodes, so the start does not give up on a survivor that is busy with it.
		if !s.hasSurveyed {
			s.silentAddresses = append(s.silentAddresses, slices.DeleteFunc(addresses, func(address string) bool { return answers[address].Store != 0 })...)
		}
		addresses = nil
		for _, address := range slices.Sorted(maps.Keys(answers)) {
			answer := answers[address]
			location := protocol.Location{Store: answer.Store, Address: address}
			c.stores[address], c.answers[address], c.abandoned = answer.Store, answer, append(c.abandoned, answer.AbandonedStores...)
			var registry placement.Registry
			_ = json.Unmarshal(answer.Registry, &registry) // Most nodes have none.
			for _, node := range registry.Nodes {
				c.names[node.Address], addresses = node.Name, append(addresses, node.Address)
			}
			s.gateways.removalTimestamp = max(s.gateways.removalTimestamp, registry.RemovalTimestamp)
			for _, gateway := range registry.Gateways {
				s.gateways.urls[gateway.Name] = gateway.URL
			}
			if descriptor := answer.UnconvertedOracle; descriptor != nil {
				c.unconverted = append(c.unconverted, surveyedReplica{protocol.SurveyedReplica{Descriptor: descriptor}, location})
			}
			for _, replica := range answer.DamagedReplicas {
				c.damaged = append(c.damaged, surveyedReplica{replica, location})
			}
			for _, replica := range answer.Replicas {
				c.replicas = append(c.replicas, surveyedReplica{replica, location})
				for _, member := range replica.Descriptor.Replicas {
					addresses = append(addresses, member.Address)
				}
			}
		}
		addresses = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addresses))), func(address string) bool { return isAsked[address] })
	}
	s.hasSurveyed, c.abandoned = true, slices.Compact(slices.Sorted(slices.Values(c.abandoned)))
	c.replicas = slices.DeleteFunc(c.replicas, func(replica surveyedReplica) bool { return slices.Contains(c.abandoned, replica.Store) })
	return c
}

// listDirectory returns the descriptors that placement has and isSelected accepts.
func (c *rangeClient) listDirectory(isSelected func(*protocol.Descriptor) bool) (descriptors []*protocol.Descriptor, err error) {
	for key := keyspace.TablePlacement.GetStartKey(); ; {
		routes, err := c.newPlacementClient(c.deadline).WithTimeout(surveyTimeout).ListRoutes(key, routePageCount)
		for _, route := range routes {
			if key = route.Descriptor.EndKey; isSelected(route.Descriptor) {
				descriptors = append(descriptors, route.Descriptor)
			}
		}
		if len(routes) < routePageCount {
			return descriptors, err
		}
	}
}
