package placement

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// drawHistory returns all descriptors of a random sequence of splits and moves, and the final ones.
func drawHistory(random *rand.Rand) (history, final []*protocol.Descriptor) {
	drawReplicas := func() []protocol.Replica {
		return []protocol.Replica{{Location: makeNode(random.IntN(4), "a").GetLocation(), ID: 1}}
	}
	final = []*protocol.Descriptor{{ID: 1, StartKey: keyspace.TablePlacement.GetStartKey(), EndKey: keyspace.TableJournal.GetEndKey(), Replicas: drawReplicas()}}
	history = slices.Clone(final)
	for range 60 {
		key := []byte{byte(keyspace.TableAccount), byte(random.IntN(256))}
		index := slices.IndexFunc(final, func(descriptor *protocol.Descriptor) bool { return descriptor.ContainsKey(key) })
		left := *final[index]
		left.Generation++
		if random.IntN(2) == 0 || bytes.Equal(key, left.StartKey) {
			left.Replicas = drawReplicas()
		} else {
			right := left
			left.EndKey, right.StartKey, right.ID = key, key, protocol.RangeID(len(history)+1)
			final, history = slices.Insert(final, index+1, &right), append(history, &right)
		}
		final[index], history = &left, append(history, &left)
	}
	return history, final
}

func TestDirectoryConvergesUnderReorderedAndRepeatedReports(t *testing.T) {
	for seed := range uint64(20) {
		m, random := openModel(t, vfs.NewMem(), "/rows", protocol.Timing{}), rand.New(rand.NewPCG(seed, 0))
		history, final := drawHistory(random)
		history = append(history, history...)
		random.Shuffle(len(history), func(i, j int) { history[i], history[j] = history[j], history[i] })
		for index, descriptor := range history {
			m.machine.proposeRanges(descriptor.AppendTo(nil))
			if index%50 == 0 {
				m.reopenMachine()
			}
			coveredKey, hasGap := keyspace.TablePlacement.GetStartKey(), false
			m.machine.directory.scanDescriptors(nil, func(entry *protocol.Descriptor) bool {
				require.LessOrEqual(t, coveredKey, entry.StartKey)
				hasGap, coveredKey = hasGap || !bytes.Equal(coveredKey, entry.StartKey), entry.EndKey
				return true
			})
			require.Equal(t, !hasGap && bytes.Equal(coveredKey, keyspace.TableJournal.GetEndKey()), m.machine.directory.isComplete())
		}
		m.reopenMachine()
		var indexed []*protocol.Descriptor
		for _, set := range m.machine.directory.copysets.Values() {
			members := m.machine.directory.listRanges(set.id, len(history))
			require.Len(t, members, set.rangeCount)
			indexed = append(indexed, members...)
		}
		require.ElementsMatch(t, final, indexed)
		for _, descriptor := range final {
			require.Equal(t, descriptor, m.machine.directory.findRange(descriptor.StartKey))
			require.Equal(t, descriptor, m.machine.directory.findRangeByID(descriptor.ID))
		}
	}
}

func TestDelayedRegistryWritesCannotUndoLaterOnes(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	apply := func(write request) string {
		write.Version = formatVersion
		return string(m.machine.Apply(protocol.EncodeJSON(write), nil))
	}
	oldStore, newStore := m.nodes[0].Node, m.nodes[0].Node
	newStore.Store = 77
	drain := request{Action: actionSetNodeState, Node: &oldStore, Revision: 1, State: StateDraining}
	require.Equal(t, "{}", apply(drain))
	feedback := m.executeRead(request{Action: actionReport, Node: &newStore, Report: &report{}}).Feedback
	require.True(t, feedback.IsRegistrationRequired)
	apply(request{Action: actionRegister, Node: &newStore, Revision: feedback.Revision})
	apply(request{Action: actionRegister, Node: &oldStore})
	require.Equal(t, StateDraining, m.executeRead(request{Action: actionListNodes}).Nodes[0].State)
	require.Equal(t, "{}", apply(request{Action: actionSetNodeState, Node: &newStore, Revision: 3, State: StateActive}))
	require.Contains(t, apply(drain), "has revision 4, expected 1")

	m.reopenMachine()
	entry, _ := m.machine.registry.byName.Get(newStore.Name)
	require.Equal(t, &registration{Node: newStore, State: StateActive, Revision: 4}, entry)
}

func TestMalformedOperationsYieldErrorsAndChangeNothing(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	inverted := &protocol.Descriptor{StartKey: []byte{5}, EndKey: []byte{4}, Generation: 9, Replicas: []protocol.Replica{{}}}
	before := m.getSummary()
	for _, operation := range []string{
		"", `{"version":1,"action":"register"}`, `{"version":1,"action":"register","node":{}}`, `{"version":1,"action":"record_ranges","descriptors":"AQ=="}`,
		`{"version":1,"action":"set_node_state","node":{"name":"node-1"},"revision":1,"state":"other"}`,
		string(protocol.EncodeJSON(request{Version: formatVersion, Action: actionRecordRanges, Descriptors: inverted.AppendTo(nil)})),
	} {
		require.Contains(t, string(m.machine.Apply([]byte(operation), nil)), `"error"`, operation)
		require.Contains(t, string(m.machine.Read([]byte(operation), nil, multiraft.ReadTicket{})), `"error"`, operation)
	}
	require.Equal(t, before, m.getSummary())
}

func TestUnknownOperationIsNeverProposedOrSkipped(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	for _, operation := range []string{
		"[", `{"version":2,"action":"get_summary"}`, `{"version":2,"action":"hold_leaders"}`, `{"version":1,"action":"other"}`, `{"version":1,"action":"report"}`,
	} {
		require.True(t, m.machine.IsUnknownWrite([]byte(operation)), operation)
		require.Error(t, invariant.CatchViolation(func() { m.machine.Apply([]byte(operation), nil) }), operation)
		require.Contains(t, string(m.machine.Read([]byte(operation), nil, multiraft.ReadTicket{})), `"error"`, operation)
	}
}

func TestNameOfLiveNodeCannotBeTaken(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	duplicate := makeNode(8, "a")
	duplicate.Name = m.nodes[0].Name
	duplicateReport := request{Action: actionReport, Node: &duplicate, Report: &report{}}
	require.Contains(t, m.executeRead(duplicateReport).Error, `node name "node-1" belongs to the node at node-1:7400`)
	m.nodes[0].isDown = true
	m.runSteps(int(silenceTimeout / reportInterval))
	require.True(t, m.executeRead(duplicateReport).Feedback.IsRegistrationRequired)
}

func TestIncompleteDirectoryDeniesNoRange(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	require.False(t, m.executeRead(request{Action: actionFindRange, RangeID: 1000}).IsRetryRequired)
	m.machine.directory.updateRows(m.machine.directory.findRangeByID(3), -1)
	require.True(t, m.executeRead(request{Action: actionFindRange, RangeID: 3}).IsRetryRequired)
}
