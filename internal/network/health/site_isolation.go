package health

import (
	"maps"
	"slices"
)

// A gateway in a site that is cut off still reaches the nodes beside it, which have no quorum. Its calls would wait for a
// second before the router gives up on the oracle, while the other sites already have new leaders.

const (
	// After minSiteProbeTickCount ticks without a message from another site, the gateway probes them at each tick.
	// After minSiteCutTickCount, its site counts as cut off.
	minSiteProbeTickCount, minSiteCutTickCount = 2, 6
	// maxContactCount exceeds the number of nodes that may fail in a site that works.
	maxContactCount = 3
	// minOtherSiteCount silent sites have a quorum of every range. One may itself have failed.
	minOtherSiteCount = 2
)

// siteIsolation detects that only the nodes of a gateway's own site answer it.
type siteIsolation struct {
	// contacts has, for each other site, the nodes that have answered last.
	contacts map[string][]string
	// tickCount counts the ticks since the last message from another site. It omits those without hasLocalMessage,
	// in which the gateway was idle or could receive nothing at all.
	tickCount       int
	hasLocalMessage bool
}

// recordMessage takes the site of the node at address, which is empty once racks are no sites.
func (s *siteIsolation) recordMessage(address, site, ownSite string) {
	switch contacts := s.contacts[site]; {
	case site == "" || ownSite == "":
		*s = siteIsolation{}
	case site == ownSite:
		s.hasLocalMessage = true
	case slices.Contains(contacts, address):
		s.tickCount = 0
	default:
		if s.tickCount = 0; s.contacts == nil {
			s.contacts = make(map[string][]string)
		}
		s.contacts[site] = append(contacts[max(len(contacts)+1-maxContactCount, 0):], address)
	}
}

func (s *siteIsolation) countTick() {
	if s.hasLocalMessage && len(s.contacts) >= minOtherSiteCount {
		s.tickCount++
	}
	s.hasLocalMessage = false
}

func (s *siteIsolation) isSuspected() bool { return s.tickCount >= minSiteProbeTickCount }

func (s *siteIsolation) isCutOff() bool { return s.tickCount >= minSiteCutTickCount }

// addContacts returns addresses and, while a cut is suspected, the contacts that are not among them.
func (s *siteIsolation) addContacts(addresses []string) []string {
	if !s.isSuspected() {
		return addresses
	}
	addresses = slices.Concat(append(slices.Collect(maps.Values(s.contacts)), addresses)...)
	slices.Sort(addresses)
	return slices.Compact(addresses)
}
