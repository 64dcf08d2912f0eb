package placement

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/network/transport"
)

// A degraded node hands over its leaders itself. Placement gives it no others, and finally replaces it.
const (
	// degradedReplaceAfter, before scaling, is how long a member of the hot set may be degraded.
	degradedReplaceAfter = time.Minute
	// From highLoadFraction of its operation rate on, a node's own leaders can explain a late event loop.
	highLoadFraction = 0.75
	// maxListedLinkCount bounds the links in a Summary. A cut between two racks degrades thousands.
	maxListedLinkCount = 20
)

// SetHealth sets the status, and the causes of degraded links by peer, that the next reports carry.
func (a *Agent) SetHealth(status health.Status, degradedLinks map[string]health.Cause) {
	a.health, a.degradedLinks = status, degradedLinks
	a.updateCampaignOrder()
}

func (a *Agent) updateCampaignOrder() {
	a.store.SetSlow(a.feedback.AvoidDuration > 0 || a.health.Severity > health.SeverityNone)
}

// IsDraining reports whether, by the latest feedback, the node must take no leaders.
func (a *Agent) IsDraining() bool { return a.feedback.IsDraining }

// IsLoadHigh reports whether the node led nearly as many operations as it can carry, at its latest report.
func (a *Agent) IsLoadHigh() bool { return a.load >= highLoadFraction*a.getOperationRate() }

// findDegradedReplacement returns the standby that should replace member, or nil. If another node of
// its rack is degraded, or the fault is in its link to a gateway, a standby would probably fare no better.
func (h *hotSelection) findDegradedReplacement(member *storeState, others []*storeState) *storeState {
	if !member.staysDegraded {
		return nil
	}
	if cause := member.report.Health.Cause; cause == health.CauseUnreachable || cause == health.CauseGatewayLink || slices.ContainsFunc(h.stores, func(store *storeState) bool {
		return store.Rack == member.Rack && store.machine != member.machine && store.report.Health.IsDegraded()
	}) {
		return nil
	}
	candidates := *h
	candidates.stores = slices.DeleteFunc(slices.Clone(h.stores), func(store *storeState) bool {
		return store.isAvoided || store.machine == member.machine || h.compareSpread(store, member, others) > 0
	})
	return candidates.findStandby(others)
}

// listDegradedNodes returns the cause of each degraded node by its name, or nil.
func (s *clusterState) listDegradedNodes() (causes map[string]health.Cause) {
	for _, store := range s.stores {
		if store.report.Health.IsDegraded() {
			if causes == nil {
				causes = make(map[string]health.Cause)
			}
			causes[store.Name] = store.report.Health.Cause
		}
	}
	return causes
}

// DegradedLink is a link that is worse than the others of both its ends. Peer names a node or a gateway.
type DegradedLink struct {
	Node  string       `json:"node"`
	Peer  string       `json:"peer"`
	Cause health.Cause `json:"cause"`
}

// listDegradedLinks returns up to maxListedLinkCount links, each once.
func (s *clusterState) listDegradedLinks() (links []DegradedLink) {
	names := make(map[string]string)
	for _, store := range s.stores {
		if !store.IsSuperseded {
			names[store.Address] = store.Name
		}
	}
	for _, store := range s.stores {
		for _, peer := range slices.Sorted(maps.Keys(store.report.DegradedLinks)) {
			link := DegradedLink{store.Name, cmp.Or(names[peer], strings.TrimPrefix(peer, transport.GatewayPrefix)), store.report.DegradedLinks[peer]}
			if len(links) < maxListedLinkCount && !slices.Contains(links, DegradedLink{link.Peer, link.Node, link.Cause}) {
				links = append(links, link)
			}
		}
	}
	return links
}
