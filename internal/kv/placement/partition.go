package placement

import (
	"encoding/binary"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// Hashes spread transfers evenly, so the load of a range follows from its bounds. A cluster that grows for its
// load therefore partitions its heavy ranges at once, instead of halving each one that has overloaded a node.

const (
	// totalWeight is the sum of getRangeWeight.
	accountWeight, totalWeight = 2 << 32, 3 << 32
	// minRangesPerCopyset lets the weights of hot copysets, and the loads of their members, become about equal.
	minRangesPerCopyset = 8
	// The archive is partitioned into at least archiveRangesPerNode ranges for each of up to maxArchiveNodeCount nodes.
	archiveRangesPerNode, maxArchiveNodeCount = 2, 32
)

// weightLimits holds the highest share of totalWeight that a range may cover. Zero means no limit.
type weightLimits struct {
	Hashed  int64 `json:"hashed,omitempty"`
	Archive int64 `json:"archive,omitempty"`
}

// getWeightLimits limits nothing at a load that single leaders and one tail carry, because ranges never merge.
func (s *clusterState) getWeightLimits() (limits weightLimits) {
	// Without standbys, a second colocated leader is needed far earlier than a larger hot set would be.
	if !s.hotSet.AllMembersLead && (s.hotSet.LeaderCount <= 1 || !s.hasStandbys()) || s.nodeCount < 2*quorum.MinVoterCount {
		return limits
	}
	limits.Archive = totalWeight / int64(archiveRangesPerNode*min(s.nodeCount, maxArchiveNodeCount))
	if s.hasHotSet() && (s.hotSet.SpansCluster || s.hotSet.LoadCopysetCount > max(s.settings.MinHotCopysets, defaultMinHotCopysets)) {
		limits.Hashed = totalWeight / int64(minRangesPerCopyset*len(s.hotCopysets))
	}
	return limits
}

// getHashPosition returns the weight of the account and request keys below key.
func getHashPosition(key []byte) int64 {
	var padded [5]byte
	copy(padded[:], key)
	switch table, hash := keyspace.Table(padded[0]), int64(binary.BigEndian.Uint32(padded[1:])); {
	case table < keyspace.TableAccount:
		return 0
	case table == keyspace.TableAccount:
		return 2 * hash
	case table < keyspace.TableRequest:
		return accountWeight
	case table == keyspace.TableRequest:
		return accountWeight + hash
	}
	return totalWeight
}

// getPositionKey is the inverse of getHashPosition, for a position below totalWeight.
func getPositionKey(position int64) []byte {
	if position < accountWeight {
		return binary.BigEndian.AppendUint32(keyspace.TableAccount.GetStartKey(), uint32(position/2))
	}
	return binary.BigEndian.AppendUint32(keyspace.TableRequest.GetStartKey(), uint32(position-accountWeight))
}

// listPartitionKeys returns, in descending order, the keys that divide a range into the fewest equal parts within its limit.
func (l weightLimits) listPartitionKeys(descriptor *protocol.Descriptor) (keys [][]byte) {
	var prefix []byte
	limit, start, end := l.Hashed, getHashPosition(descriptor.StartKey), getHashPosition(descriptor.EndKey)
	switch getRangeClass(descriptor) {
	case classHashed:
	case classArchive:
		prefix, limit, start = keyspace.GetArchiveStartKey(), l.Archive, getHashPosition(keyspace.GetHotKey(descriptor.StartKey))
		if keyspace.IsArchiveKey(descriptor.EndKey) {
			end = getHashPosition(keyspace.GetHotKey(descriptor.EndKey))
		}
	default:
		return nil
	}
	if limit == 0 {
		return nil
	}
	// The tolerance keeps the rounding of positions to keys from dividing a part again.
	partCount := (end - start + limit - limit/100) / limit
	for index := partCount - 1; index > 0; index-- {
		keys = append(keys, slices.Concat(prefix, getPositionKey(start+(end-start)*index/partCount)))
	}
	return keys
}

// startPartition partitions one led range that exceeds its weight limit, and reports whether there is one.
func (a *Agent) startPartition() bool {
	if a.isSplitting || a.feedback.WeightLimits == (weightLimits{}) {
		return false
	}
	for _, local := range a.ranges.leaders.Values() {
		descriptor := local.status.Descriptor
		if keys := a.feedback.WeightLimits.listPartitionKeys(descriptor); len(keys) > 0 && hasOnlyVoters(descriptor) {
			a.spawnSplit(descriptor, func(client Client, _ []byte) (err error) {
				for index := 0; index < len(keys) && err == nil; index++ {
					err = a.splitAt(client, keys[index], "weight")
				}
				return err
			})
			return true
		}
	}
	return false
}

// hasOnlyVoters reports whether no membership change of the range is under way.
func hasOnlyVoters(descriptor *protocol.Descriptor) bool {
	return !slices.ContainsFunc(descriptor.Replicas, func(member protocol.Replica) bool { return member.Role != quorum.RoleVoter })
}
