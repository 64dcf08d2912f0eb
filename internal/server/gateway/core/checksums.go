package core

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
)

// maxChecksumRoundCount bounds the duration of a page. In each round a node hashes at most one range.
const maxChecksumRoundCount = 8

// historyLeaderTimeout, before scaling, exceeds an election.
const historyLeaderTimeout = 10 * time.Second

// versionPropagationDelay, before scaling, exceeds the time in which all running nodes learn a new cluster version.
const versionPropagationDelay = 2 * time.Second

// AuditRangeCount is the most ranges in a page of checksums, and how far ahead a scan probes nodes.
const AuditRangeCount = 256

// ComputeChecksums returns a page that begins with the range of startKey.
func (c *Core) ComputeChecksums(client placement.Client, startKey []byte, rangeLimit int) (*kaldenv1.ComputeChecksumsResponse, error) {
	// Without the directory, the page has one range.
	routes, _ := client.WithTimeout(OptionalCallTimeout).ListRoutes(startKey, rangeLimit)
	c.Router.AddRoutes(routes)
	c.Router.ProbeNodes(startKey, rangeLimit)
	keys, rounds := planChecksumRounds(startKey, routes)
	results, errs := make([]protocol.AdminResponse, len(keys)), make([]error, len(keys))
	isLeaderless := findLeaderlessHistory(client, keys, routes)
	for _, round := range rounds {
		RunConcurrently(client, len(round), func(client placement.Client, position int) {
			index := round[position]
			if isLeaderless[index] {
				results[index].Status.Route = routes[index]
				return
			}
			results[index], errs[index] = computeRangeChecksums(client, keys[index])
			if errs[index] == nil && !results[index].IsDone {
				errs[index] = status.Errorf(codes.Unavailable, "the replicas of the range of key %x did not all report a checksum", keys[index])
			}
		})
	}
	if errs[0] != nil {
		return nil, errs[0]
	}
	// The page ends before a failure, and before the right side of a split that the directory lacks.
	response, nextKey := &kaldenv1.ComputeChecksumsResponse{}, startKey
	for index := 0; index < len(keys) && errs[index] == nil && bytes.Equal(keys[index], nextKey); index++ {
		descriptor := results[index].Status.Descriptor
		checksums := &kaldenv1.RangeChecksums{RangeId: uint64(descriptor.ID)}
		for _, replica := range descriptor.Replicas {
			checksums.Replicas = append(checksums.Replicas, &kaldenv1.ReplicaChecksum{Address: replica.Address, Checksum: results[index].Checksums[replica.Store]})
		}
		response.Ranges, nextKey = append(response.Ranges, checksums), descriptor.EndKey
	}
	if keyspace.GetTable(nextKey) <= keyspace.TableJournal {
		response.NextPageToken = nextKey
	}
	return response, nil
}

// computeRangeChecksums compares the replicas of an index range twice if they differ. The saved state of one that was never
// written depends on the cluster version, which the nodes learn at different times.
func computeRangeChecksums(client placement.Client, key []byte) (protocol.AdminResponse, error) {
	request := protocol.AdminRequest{Action: protocol.ActionChecksum, Key: key}
	response, err := client.SendAdmin(request)
	if err != nil || !keyspace.IsIndexKey(key) || len(slices.Compact(slices.Collect(maps.Values(response.Checksums)))) < 2 {
		return response, err
	}
	client.Task.Sleep(min(client.Timing.Apply(versionPropagationDelay), (client.Deadline-client.Loop.Now())/2))
	return client.SendAdmin(request)
}

// findLeaderlessHistory reports for each of keys whether it is in a history range that has no leader within historyLeaderTimeout.
// Such a range answers reads, and can wait for minutes. The page lists its replicas without checksums.
func findLeaderlessHistory(client placement.Client, keys [][]byte, routes []protocol.Route) []bool {
	isLeaderless := make([]bool, len(keys))
	RunConcurrently(client, min(len(keys), len(routes)), func(client placement.Client, index int) {
		if descriptor := routes[index].Descriptor; descriptor.IsHistory() && descriptor.ContainsKey(keys[index]) {
			_, err := client.WithTimeout(historyLeaderTimeout).DescribeRange(keys[index])
			isLeaderless[index] = err != nil && client.Loop.Now() < client.Deadline
		}
	})
	return isLeaderless
}

// planChecksumRounds returns a key of each range of the page, and the indexes of the keys of each round.
func planChecksumRounds(startKey []byte, routes []protocol.Route) (keys [][]byte, rounds [][]int) {
	nextRounds, key := map[protocol.StoreID]int{}, startKey
	for _, route := range routes {
		round := 0
		for _, replica := range route.Descriptor.Replicas {
			round = max(round, nextRounds[replica.Store])
		}
		if round == maxChecksumRoundCount || !route.Descriptor.ContainsKey(key) {
			break
		}
		for _, replica := range route.Descriptor.Replicas {
			nextRounds[replica.Store] = round + 1
		}
		if round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], len(keys))
		keys, key = append(keys, key), route.Descriptor.EndKey
	}
	if len(keys) == 0 {
		return [][]byte{startKey}, [][]int{{0}}
	}
	return keys, rounds
}
