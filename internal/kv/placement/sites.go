package placement

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// While some racks are preferred, all racks count as sites: leaders gather in the first one that can lead, a distance between
// two racks is no fault, and the history of a lost one is copied only by a decommissioning (journal/decisions/sites.md).

// MaxPreferredRackCount bounds the list of preferred racks.
const MaxPreferredRackCount = 16

// ValidatePreferredRacks checks the length of racks, and that none is repeated. field names the list in the error.
func ValidatePreferredRacks(field string, racks []string) error {
	if len(racks) > MaxPreferredRackCount {
		return fmt.Errorf("%s has %d racks; the limit is %d", field, len(racks), MaxPreferredRackCount)
	}
	for index, rack := range racks {
		if slices.Contains(racks[:index], rack) {
			return fmt.Errorf("%s[%d]=%.80q is listed twice", field, index, rack)
		}
	}
	return nil
}

// rackPreference is the replicated result of Client.PreferRacks.
type rackPreference struct {
	// Revision increases by one with each change. While it is zero, Settings.PreferredRacks applies.
	Revision uint64   `json:"revision"`
	Racks    []string `json:"racks,omitempty"`
}

func readRackPreference(rows *storage.Range) (stored rackPreference) {
	if value, found := rows.Get(storage.ColumnData, makeRowKey(rowRackPreference)); found {
		assertRowDecoded(makeRowKey(rowRackPreference), json.Unmarshal(value, &stored))
	}
	return stored
}

// writeRackPreference ignores any revision but the next, so a delayed copy cannot undo a later change.
func (m *stateMachine) writeRackPreference(next rackPreference) {
	if next.Revision == m.rackPreference.Revision+1 {
		m.rackPreference = next
		m.host.GetRows().Set(storage.ColumnData, makeRowKey(rowRackPreference), protocol.EncodeJSON(next))
		clear(m.holdDeadlines)
	}
}

func (m *stateMachine) getPreferredRacks() []string {
	if m.rackPreference.Revision == 0 {
		return m.settings.PreferredRacks
	}
	return m.rackPreference.Racks
}

// checkRackPreference fails unless racks can be written. It returns the stored preference.
func (m *stateMachine) checkRackPreference(racks []string) (response, error) {
	isKnown := make(map[string]bool)
	for _, entry := range m.registry.byName.Values() {
		isKnown[entry.Rack] = true
	}
	for index, rack := range racks {
		if !isKnown[rack] {
			return response{}, fmt.Errorf("racks[%d]=%.80q has no node, expected one of %v", index, rack, slices.Sorted(maps.Keys(isKnown)))
		}
	}
	return response{RackPreference: m.rackPreference}, nil
}

// PreferRacks replaces the order in which racks hold the leaders. The scheduler then moves them.
// racks must have passed ValidatePreferredRacks, and may be empty.
func (c Client) PreferRacks(racks []string) error {
	operation := request{RackPreference: rackPreference{Racks: racks}}
	for hasWritten := false; ; hasWritten = true {
		operation.Action = actionCheckRacks
		result, err := c.executeRequest(protocol.KindRead, operation)
		if err != nil || hasWritten && slices.Equal(result.RackPreference.Racks, racks) {
			return err
		}
		operation.Action, operation.RackPreference.Revision = actionPreferRacks, result.RackPreference.Revision+1
		if _, err := c.executeRequest(protocol.KindWrite, operation); err != nil {
			return err
		}
	}
}

// getGatewayRank returns the rank of a gateway in rack, or nil while this leader does not know which racks can lead.
func (l *leader) getGatewayRank(rack string) *int {
	if l.ranking == nil {
		return nil
	}
	return new(getRackRank(l.ranking.liveRacks, rack))
}

// addRanking completes the feedback for store.
func (l *leader) addRanking(feedback *reportFeedback, store protocol.StoreID) {
	if feedback.HasSites = len(l.getPreferredRacks()) > 0; l.ranking != nil {
		feedback.Sites = l.ranking.sites[store]
	}
}

// applyRanking keeps the previous sites while a new placement leader has none.
func (a *Agent) applyRanking(feedback *reportFeedback) {
	if a.hasSites = feedback.HasSites; feedback.Sites.RankedStores != nil || !feedback.HasSites {
		a.store.SetSites(feedback.Sites)
		a.isInOneSite = feedback.HasSites && !feedback.Sites.HasRemoteStore()
	}
}

// SpansSites reports whether the node may share a range with one in another site.
func (a *Agent) SpansSites() bool { return a.hasSites && !a.isInOneSite }

// GetSite returns the rack of the node while racks count as sites, and otherwise "".
func (a *Agent) GetSite() string {
	if !a.hasSites {
		return ""
	}
	return a.options.Rack
}
