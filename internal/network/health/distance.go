package health

import (
	"cmp"
	"time"
)

// Where racks are sites, a link is compared only with the links between the same two sites. The least round trip among
// those is their distance, and all round trips of a link count without it (journal/decisions/sites.md).

// maxSiteDistance, before scaling, covers sites that are 10 ms apart. The rest of a round trip counts as a delay,
// so a slow node is found also if it is the only one of its site.
const maxSiteDistance = 12 * time.Millisecond

// getSite returns the site of the local process, or "" if racks are no sites.
func (p *prober) getSite() string {
	if p.GetSite == nil {
		return ""
	}
	return p.GetSite()
}

// measureSites updates siteRoundTrips from the samples of the period that ends.
func (p *prober) measureSites() {
	clear(p.siteRoundTrips)
	for _, peer := range p.links {
		if site := peer.latest.site; site != "" {
			for _, sample := range peer.samples {
				p.siteRoundTrips[site] = min(sample, cmp.Or(p.siteRoundTrips[site], sample))
			}
		}
	}
}

// getDistance returns the distance to the site of peer, or zero if it has none. A delay of the local process is in all its
// own round trips, but not in those of peer to the other nodes of the local site.
func (p *prober) getDistance(peer *link) time.Duration {
	roundTrip := p.siteRoundTrips[peer.latest.site]
	return min(roundTrip, cmp.Or(peer.latest.siteRoundTrip, roundTrip), p.Timing.Apply(maxSiteDistance))
}
