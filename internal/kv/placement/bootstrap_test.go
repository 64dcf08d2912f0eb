package placement

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

func TestBootstrapCoversKeySpaceAndSpreadsLeaders(t *testing.T) {
	t.Run("three voters", func(t *testing.T) { testBootstrap(t, 3) })
	t.Run("default", func(t *testing.T) { testBootstrap(t, 0) })
}

func testBootstrap(t *testing.T, hotVoterCount int) {
	for _, nodeCount := range []int{1, 2, 3, 4, 5, 6, 9, 50, 1000} {
		hasSixVoters := hotVoterCount == 0 && nodeCount >= 6
		const tailCount = 3
		manifests, err := PlanBootstrap(makeNodes(nodeCount, 3), BootstrapOptions{TailCount: tailCount, HotVoterCount: hotVoterCount}, rand.New(rand.NewPCG(1, 2)))
		require.NoError(t, err)
		var descriptors []*protocol.Descriptor
		var leaderCounts []int
		for _, manifest := range manifests {
			peers, leaderCount := make(map[protocol.StoreID]bool), 0
			for _, descriptor := range manifest.Descriptors {
				for _, replica := range descriptor.Replicas {
					peers[replica.Store] = true
					require.Contains(t, manifests[replica.Store-1].Descriptors, descriptor)
				}
				if descriptor.Replicas[0].Store == manifest.Store {
					descriptors, leaderCount = append(descriptors, descriptor), leaderCount+1
				}
			}
			require.LessOrEqual(t, len(peers), 2*targetCopysetCount+2*quorum.MaxSystemVoterCount)
			if slices.ContainsFunc(manifest.Descriptors, func(descriptor *protocol.Descriptor) bool { return getRangeClass(descriptor) == classHashed }) {
				leaderCounts = append(leaderCounts, leaderCount)
			}
		}
		require.LessOrEqual(t, slices.Max(leaderCounts)-slices.Min(leaderCounts), 2, "node count %d", nodeCount)

		slices.SortFunc(descriptors, func(a, b *protocol.Descriptor) int { return bytes.Compare(a.StartKey, b.StartKey) })
		coveredKey, rangeCounts := keyspace.TablePlacement.GetStartKey(), make(map[keyspace.Table]int)
		for _, descriptor := range descriptors {
			require.Equal(t, coveredKey, descriptor.StartKey)
			coveredKey = descriptor.EndKey
			rangeCounts[keyspace.GetTable(descriptor.StartKey)]++
		}
		require.Equal(t, keyspace.TableJournal.GetEndKey(), coveredKey)
		require.Len(t, rangeCounts, 6)
		require.Equal(t, tailCount, rangeCounts[keyspace.TableEvidence])
		expectedVoterCount := min(nodeCount, quorum.MinVoterCount)
		if hasSixVoters {
			expectedVoterCount = 6
			for _, descriptor := range descriptors {
				require.Len(t, descriptor.Replicas, 6)
			}
		} else if nodeCount >= quorum.MaxSystemVoterCount {
			expectedVoterCount = quorum.MaxSystemVoterCount
		}
		require.Len(t, descriptors[1].Replicas, expectedVoterCount)
		require.Equal(t, nodeCount == 1, descriptors[0].Replicas[0].Store == descriptors[1].Replicas[0].Store)
	}
}

func TestBootstrapRejectsInvalidInput(t *testing.T) {
	nodes := makeNodes(2, 2)
	for expected, input := range map[string]struct {
		nodes   []Node
		options BootstrapOptions
	}{
		"at least one node":       {},
		"have the name node-1":    {nodes: []Node{nodes[0], nodes[0]}},
		`name="" address=""`:      {nodes: []Node{{}}},
		"tail count 257":          {nodes, BootstrapOptions{TailCount: 257}},
		"ranges per table -1":     {nodes, BootstrapOptions{RangesPerTable: -1}},
		"ranges per table 100000": {nodes, BootstrapOptions{RangesPerTable: 100_000}},
	} {
		_, err := PlanBootstrap(input.nodes, input.options, rand.New(rand.NewPCG(1, 2)))
		require.ErrorContains(t, err, expected)
	}
}

func TestRestoredHistoryAddsNoHotNode(t *testing.T) {
	countHotNodes := func(splitKeys [][]byte) (count int) {
		manifests, err := PlanBootstrap(makeNodes(120, 3), BootstrapOptions{SplitKeys: splitKeys}, rand.New(rand.NewPCG(1, 2)))
		require.NoError(t, err)
		for _, manifest := range manifests {
			if slices.ContainsFunc(manifest.Descriptors, func(descriptor *protocol.Descriptor) bool { return getRangeClass(descriptor) == classHashed }) {
				count++
			}
		}
		return count
	}
	splitKeys := [][]byte{keyspace.GetArchiveStartKey()}
	for index := range 8 * restoredRangesPerCopyset {
		splitKeys = append(splitKeys, keyspace.AppendRequestKey(keyspace.GetArchiveStartKey(), [keyspace.DigestSize]byte{byte(index >> 8), byte(index)}))
	}
	require.Equal(t, countHotNodes(nil), countHotNodes(splitKeys))
}
