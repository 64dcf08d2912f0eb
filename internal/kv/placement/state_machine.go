package placement

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
)

const (
	// stateVersion is the version of the saved state and the rows. Version 1 had no range classes.
	stateVersion = 2

	maxRouteCount        = 1000
	operatorHoldDuration = 10 * time.Minute
)

// environment is what the placement components of one node share.
type environment struct {
	loop     eventloop.Loop
	sender   protocol.Sender
	logger   *slog.Logger
	timing   protocol.Timing
	settings Settings
	// processID and checkAddress are those of AgentOptions.
	processID    uint64
	checkAddress func(address string, processID uint64) error
	// listAbandonedStores is that of LocalStore. It is nil until Agent.Start.
	listAbandonedStores func() []protocol.StoreID
}

// newClient returns a Client whose deadline is timeout, scaled by the timing, from now.
func (e *environment) newClient(task *eventloop.Task, timeout time.Duration) Client {
	return Client{Loop: e.loop, Task: task, Sender: e.sender, Timing: e.timing, Deadline: e.loop.Now() + e.timing.Apply(timeout)}
}

// stateMachine is one replica of the placement group. Apply writes its changes to the rows at once,
// so Save takes no time in proportion to the number of ranges. The rows are resident, because it runs on the loop.
type stateMachine struct {
	*environment
	host      multiraft.Host
	registry  *registry
	processes *processTable
	directory *directory
	hotSet    hotSet
	outages   outageTable
	// rackPreference is read through getPreferredRacks.
	rackPreference rackPreference
	// initialVersion is the cluster version at the creation of the cluster, or zero before storage format 4.
	initialVersion versions.Version
	// wasCreatedColocated is set if the cluster's first ranges were planned for colocated gateways.
	wasCreatedColocated bool
	// holdDeadlines suspends leader balancing per store. It is a hint that is not saved.
	holdDeadlines map[protocol.StoreID]time.Duration
	// isLoaded is set by loadRows, which runs outside the loop. Until then the Agent must not read the fields above.
	isLoaded atomic.Bool
	// isClosed is set once the rows must no longer be read.
	isClosed bool
	// leader is nil unless this replica leads.
	leader *leader
}

func openStateMachine(env *environment, host multiraft.Host, state []byte) *stateMachine {
	m := &stateMachine{environment: env, host: host, holdDeadlines: make(map[protocol.StoreID]time.Duration)}
	host.RunOffLoop(func() { m.loadRows(state) })
	return m
}

func (m *stateMachine) loadRows(state []byte) {
	rows := m.host.GetRows()
	rows.KeepResident(storage.ColumnData)
	var boundaryHash uint64
	if len(state) > 0 {
		reader := codec.NewReader(state)
		switch version := reader.ReadUint8(); version {
		case stateVersion:
		case 1:
			rebuildCopysetRows(rows)
		default:
			invariant.Failf("placement state has version=%d, expected at most %d", version, stateVersion)
		}
		boundaryHash = reader.ReadUint64()
		if reader.Len() > 0 {
			m.initialVersion = versions.Version(reader.ReadUvarint())
		}
		m.wasCreatedColocated = reader.Len() > 0 && reader.ReadBool()
		assertRowDecoded(nil, reader.Finish())
	}
	m.registry, m.processes = openRegistry(rows), openProcessTable(rows, m.initialVersion)
	m.directory, m.hotSet = openDirectory(rows, boundaryHash), readHotSet(rows)
	if m.wasCreatedColocated && m.hotSet.Revision == 0 {
		m.hotSet.LeaderCount = 1 // The gateways start after the nodes, and the hot set must not grow to its default size meanwhile.
	}
	m.outages, m.rackPreference = readOutages(rows), readRackPreference(rows)
	m.isLoaded.Store(true)
}

func executeOperation(operation, result []byte, execute func(request) (response, error)) []byte {
	var decoded request
	var answer response
	err := json.Unmarshal(operation, &decoded)
	if err == nil && decoded.Version != formatVersion {
		err = fmt.Errorf("operation has version %d, expected %d", decoded.Version, formatVersion)
	}
	if err == nil {
		answer, err = execute(decoded)
	}
	if err != nil {
		answer = response{Error: err.Error()}
	}
	return append(result, protocol.EncodeJSON(answer)...)
}

// Apply implements multiraft.StateMachine.
func (m *stateMachine) Apply(operation, result []byte) []byte {
	if m.IsUnknownWrite(operation) {
		invariant.Failf("committed placement operation=%.100q has an unknown version or action", operation)
	}
	return executeOperation(operation, result, m.applyWrite)
}

// IsUnknownWrite implements multiraft.OperationChecker.
func (*stateMachine) IsUnknownWrite(operation []byte) bool {
	var header struct {
		Version int    `json:"version"`
		Action  action `json:"action"`
	}
	return len(operation) > 0 && (json.Unmarshal(operation, &header) != nil || header.Version != formatVersion || !slices.Contains(writeActions, header.Action))
}

// writeActions are the cases of applyWrite.
var writeActions = []action{
	actionChangeNodes, actionRegister, actionSetNodeState, actionRecordRanges, actionHoldLeaders, actionSetHotSet,
	actionDescribeProcess, actionRemoveGateway, actionRaiseVersion, actionRecordOutages, actionPreferRacks,
}

func (m *stateMachine) applyWrite(write request) (response, error) {
	switch {
	case write.Action == actionChangeNodes && write.Change != nil:
		return m.applyNodeChange(*write.Change, write.Revision)
	case write.Action == actionRegister && write.Node != nil:
		return response{}, m.registry.registerNode(*write.Node, m.getStoredGeneration(write.ServerGeneration), write.Revision)
	case write.Action == actionSetNodeState && write.Node != nil:
		return response{}, m.registry.setState(write.Node.Name, write.State, write.Revision)
	case write.Action == actionRecordRanges:
		return response{}, m.recordRanges(write.Descriptors)
	case write.Action == actionSetHotSet && write.HotSet != nil:
		m.writeHotSet(*write.HotSet)
		return response{}, nil
	case write.Action == actionDescribeProcess || write.Action == actionRemoveGateway || write.Action == actionRaiseVersion:
		return response{}, m.processes.applyChange(write.Action, write.Process, write.Revision)
	case write.Action == actionRecordOutages:
		m.writeOutages(write.Outages)
		return response{}, nil
	case write.Action == actionPreferRacks:
		m.writeRackPreference(write.RackPreference)
		return response{}, nil
	case write.Action == actionHoldLeaders:
		for _, store := range write.Stores {
			m.holdLeaders(store, m.host.GetTime()+operatorHoldDuration)
		}
		return response{}, nil
	}
	return response{}, fmt.Errorf("write action %q is unknown or lacks a field", write.Action)
}

func (m *stateMachine) recordRanges(encoded []byte) error {
	descriptors, err := decodeDescriptors(encoded)
	if err != nil {
		return fmt.Errorf("descriptors: %w", err)
	}
	for _, descriptor := range descriptors {
		if bytes.Compare(descriptor.StartKey, descriptor.EndKey) >= 0 {
			return fmt.Errorf("range %d: start key %x is not below end key %x", descriptor.ID, descriptor.StartKey, descriptor.EndKey)
		}
		m.directory.recordDescriptor(descriptor)
	}
	return nil
}

// proposeRanges proposes a sequence of binary descriptors for the directory.
func (m *stateMachine) proposeRanges(encoded []byte) {
	m.host.Propose(protocol.EncodeJSON(request{Version: formatVersion, Action: actionRecordRanges, Descriptors: encoded}))
}

func (m *stateMachine) holdLeaders(store protocol.StoreID, deadline time.Duration) {
	m.holdDeadlines[store] = max(m.holdDeadlines[store], deadline)
}

// Read implements multiraft.StateMachine.
func (m *stateMachine) Read(operation, result []byte, _ multiraft.ReadTicket) []byte {
	return executeOperation(operation, result, m.executeRead)
}

func (m *stateMachine) executeRead(read request) (response, error) {
	switch read.Action {
	case actionReport:
		if read.Node == nil || read.Report == nil {
			return response{}, errors.New("action report requires the fields node and report")
		}
		feedback, err := m.leader.handleReport(*read.Node, read.Report, read.Descriptors)
		return response{Feedback: feedback}, err
	case actionAnnounceGateway:
		m.leader.handleAnnouncement(read.Gateway)
		return response{AnnouncementAnswer: m.leader.answerAnnouncement(read.Gateway)}, nil
	case actionCheckRacks:
		return m.checkRackPreference(read.RackPreference.Racks)
	case actionAnnounceTails:
		for _, tail := range read.Tails {
			m.leader.addNewTail(tail.Descriptor, tail.Leader)
		}
		return response{}, nil
	case actionCheckIn:
		return response{CheckIn: m.leader.handleCheckIn(read.Process)}, nil
	case actionListGateways:
		return response{Gateways: m.leader.listGateways()}, nil
	case actionListRoutes:
		return response{Routes: m.listRoutes(read.Key, min(read.Limit, maxRouteCount))}, nil
	case actionFindRange:
		descriptor := m.directory.findRangeByID(read.RangeID)
		return response{Descriptor: descriptor, IsRetryRequired: descriptor == nil && !m.directory.isComplete()}, nil
	}
	state := m.leader.getClusterState()
	if !state.isLivenessKnown {
		return response{IsRetryRequired: true}, nil
	}
	switch read.Action {
	case actionGetSummary:
		summary := state.buildSummary()
		summary.UnreadyGateways = slices.DeleteFunc(m.leader.listGateways().Gateways, func(gateway Gateway) bool { return gateway.Problem == "" })
		summary.Differences = findDifferences(m.leader.listProcesses(state))
		return response{Summary: summary}, nil
	case actionListProcesses:
		m.leader.updateSeeds()
		return response{Processes: ProcessList{ClusterView: m.leader.getClusterView(), Processes: m.leader.listProcesses(state), InitialVersion: m.initialVersion}}, nil
	case actionGetDetails:
		return response{Details: state.collectDetails()}, nil
	case actionListNodes:
		return response{Nodes: state.listNodes()}, nil
	case actionCheckNodeChange:
		if read.Change == nil {
			return response{}, errors.New("action check_node_change requires the field change")
		}
		return m.leader.handleNodeCheck(state, *read.Change)
	default:
		return response{}, fmt.Errorf("read action %q is unknown", read.Action)
	}
}

func (m *stateMachine) listRoutes(key []byte, limit int) (encoded []byte) {
	m.directory.scanDescriptors(key, func(descriptor *protocol.Descriptor) bool {
		encoded = m.leader.getRoute(descriptor).AppendTo(encoded)
		limit--
		return limit > 0
	})
	return encoded
}

// Save implements multiraft.StateMachine.
func (m *stateMachine) Save() []byte {
	return encodeState(m.directory.boundaryHash, m.initialVersion, m.wasCreatedColocated)
}

func encodeState(boundaryHash uint64, initialVersion versions.Version, wasCreatedColocated bool) []byte {
	state := codec.AppendUint64([]byte{stateVersion}, boundaryHash)
	if initialVersion != 0 {
		state = codec.AppendUvarint(state, uint64(initialVersion))
	}
	if wasCreatedColocated {
		state = codec.AppendBool(state, true) // Such a cluster has begun at versions.ColocatedGateways or later.
	}
	return state
}

// SetLeader implements multiraft.StateMachine.
func (m *stateMachine) SetLeader(isLeader bool) {
	m.leader = nil
	if isLeader {
		m.leader = newLeader(m)
		m.loop.After(m.timing.Apply(scheduleInterval), m.leader.runScheduler)
	}
}

// IsBusy implements multiraft.StateMachine.
func (m *stateMachine) IsBusy() bool { return false }

// AlignSplitKey implements multiraft.StateMachine. The placement range never splits.
func (m *stateMachine) AlignSplitKey([]byte) []byte { return nil }

// GetLoadMedianKey implements multiraft.StateMachine.
func (m *stateMachine) GetLoadMedianKey() []byte { return nil }

// Close implements multiraft.StateMachine.
func (m *stateMachine) Close() { m.leader, m.isClosed = nil, true }
