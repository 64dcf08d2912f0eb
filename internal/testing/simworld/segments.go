package simworld

// CountSegments implements transport.SegmentCounter.
func (p *Process) CountSegments(peer string) (sentCount, retransmittedCount uint32) {
	if p.world.CountSegments == nil {
		return 0, 0
	}
	return p.world.CountSegments(p.name, peer)
}
