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
	// registered has the location of each node in a registry.
	registered []protocol.Replica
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

// listCurrentDescriptors returns, in key order, one descriptor of each surveyed range that no higher generation has superseded.
func (c *clusterSurvey) listCurrentDescriptors() (current []*protocol.Descriptor) {
	var descriptors []*protocol.Descriptor
	for _, replica := range c.replicas {
		descriptors = append(descriptors, replica.Descriptor)
	}
	slices.SortFunc(descriptors, func(first, second *protocol.Descriptor) int {
		return cmp.Or(bytes.Compare(first.StartKey, second.StartKey), cmp.Compare(second.Generation, first.Generation))
	})
	descriptors = slices.CompactFunc(descriptors, func(first, second *protocol.Descriptor) bool { return bytes.Equal(first.StartKey, second.StartKey) })
	for _, descriptor := range descriptors {
		if !isSuperseded(descriptor, descriptors) {
			current = append(current, descriptor)
		}
	}
	return current
}

func isSuperseded(descriptor *protocol.Descriptor, others []*protocol.Descriptor) bool {
	return slices.ContainsFunc(others, func(other *protocol.Descriptor) bool {
		return other.Generation > descriptor.Generation && other.ContainsKey(descriptor.StartKey)
	})
}

// listLeaderlessRanges returns the ranges in which no quorum knows a leader. c must be a survey with LacksQuorum.
func (c *clusterSurvey) listLeaderlessRanges() []*protocol.Descriptor {
	return slices.DeleteFunc(c.listCurrentDescriptors(), func(descriptor *protocol.Descriptor) bool {
		return descriptor.IsIncomplete() || descriptor.HasQuorum(func(member protocol.Replica) bool {
			return c.isUp(member) && !slices.ContainsFunc(c.replicas, func(replica surveyedReplica) bool {
				return replica.Store == member.Store && replica.Descriptor.ID == descriptor.ID
			})
		})
	})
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
				c.registered = append(c.registered, protocol.Replica{Location: protocol.Location{Store: node.Store, Address: node.Address}})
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

// surveyAllReplicas fails with errIncompleteSurvey unless every node of earlier answers again.
func (s *nodeSurveyor) surveyAllReplicas(earlier *clusterSurvey) (*clusterSurvey, error) {
	allKeys := &protocol.Descriptor{StartKey: keyspace.TablePlacement.GetStartKey(), EndKey: keyspace.TableJournal.GetEndKey()}
	survey := s.surveyNodes(protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{Spans: []*protocol.Descriptor{allKeys}}})
	for _, address := range slices.Sorted(maps.Keys(earlier.stores)) {
		if survey.stores[address] == 0 && earlier.stores[address] != 0 {
			return nil, fmt.Errorf("%w: %s has not listed its replicas; repeat the command", errIncompleteSurvey, earlier.getName(address))
		}
	}
	return survey, nil
}

// listDirectory returns the descriptors that placement has, in key order.
func (c *rangeClient) listDirectory() (descriptors []*protocol.Descriptor, err error) {
	for key := keyspace.TablePlacement.GetStartKey(); ; {
		routes, err := c.newPlacementClient(c.deadline).WithTimeout(surveyTimeout).ListRoutes(key, routePageCount)
		for _, route := range routes {
			key, descriptors = route.Descriptor.EndKey, append(descriptors, route.Descriptor)
		}
		if len(routes) < routePageCount {
			return descriptors, err
		}
	}
}

// coversAllKeys takes descriptors in key order.
func coversAllKeys(descriptors []*protocol.Descriptor) bool {
	key := keyspace.TablePlacement.GetStartKey()
	for _, descriptor := range descriptors {
		if bytes.Equal(descriptor.StartKey, key) {
			key = descriptor.EndKey
		}
	}
	return bytes.Equal(key, keyspace.TableJournal.GetEndKey())
}
