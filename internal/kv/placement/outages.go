package placement

import (
	"encoding/json"
	"maps"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// A leader measures downtimes from its election. It replicates them, so that the next leader continues
// the wait for Settings.ReplaceAfter. They are durations, because the clocks of two leaders need not agree.

// outageRecordCount is the number of writes per Settings.ReplaceAfter. A change of the leader loses the time since the last one.
const outageRecordCount = 20

// outage describes a store that has replicas and is down.
type outage struct {
	Downtime time.Duration `json:"downtime"`
	// RackUptime is the longest uptime of a store in the same rack.
	RackUptime time.Duration `json:"rack_uptime"`
}

type outageTable map[protocol.StoreID]outage

func readOutages(rows *storage.Range) (stored outageTable) {
	if value, found := rows.Get(storage.ColumnData, makeRowKey(rowOutages)); found {
		assertRowDecoded(makeRowKey(rowOutages), json.Unmarshal(value, &stored))
	}
	return stored
}

func (m *stateMachine) writeOutages(next outageTable) {
	m.outages = next
	m.host.GetRows().Set(storage.ColumnData, makeRowKey(rowOutages), protocol.EncodeJSON(next))
}

// outageRecorder is the memory of one leader about the outageTable.
type outageRecorder struct {
	// inherited is the table at the election, and proposed is the latest one.
	inherited, proposed outageTable
	// proposalTime is on the scale of leader.clock.
	proposalTime time.Duration
}

// recordOutages takes a state that the scheduler has classified. It proposes the table at once if an outage has ended.
func (l *leader) recordOutages(state *clusterState) {
	if !state.isLivenessKnown {
		return
	}
	recorder, interval, next := &l.outageRecorder, l.settings.ReplaceAfter/outageRecordCount, make(outageTable)
	for _, store := range state.stores {
		if !store.isLive && store.outage.Downtime >= interval && len(store.copysets) > 0 {
			next[store.Store] = store.outage
		}
	}
	hasSameStores := maps.EqualFunc(next, recorder.proposed, func(outage, outage) bool { return true })
	if !hasSameStores || len(next) > 0 && l.clock-recorder.proposalTime >= interval {
		recorder.proposed, recorder.proposalTime = next, l.clock
		l.host.Propose(protocol.EncodeJSON(request{Version: formatVersion, Action: actionRecordOutages, Outages: next}))
	}
}
