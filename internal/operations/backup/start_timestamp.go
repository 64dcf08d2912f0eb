package backup

import (
	"fmt"
	"time"
)

const (
	// startMargin exceeds the second by which an oracle's timestamps can lead its clock after a failover.
	startMargin = 2 * time.Second
	// maxUnconfirmedLead is the largest lead of the ledger's time that is accepted from the writer's clock alone.
	maxUnconfirmedLead = time.Minute
)

// clockSample relates the ledger's time to the writer's clock, which was read first.
type clockSample struct {
	Timestamp uint64    `json:"timestamp,string"`
	WallTime  time.Time `json:"wall_time"`
}

// computeStartTime returns a time above every timestamp that the old cluster has issued until now.
//
// Transfers never wait for a backup, so the old cluster may have run for any time after the sample. Its time
// keeps its lead over real time, or reduces it. A sample of format 1 is zero, and shows no lead.
func (c clockSample) computeStartTime(now time.Time) (time.Time, error) {
	if c.Timestamp == 0 {
		return now.Add(startMargin), nil
	}
	ledgerTime := time.Unix(0, int64(c.Timestamp)).UTC()
	lead := max(ledgerTime.Sub(c.WallTime), 0)
	// A large lead that is not also one over now may be a slow clock of the writer, and would misdate the ledger.
	if now.Add(startMargin).Before(c.WallTime) || lead > maxUnconfirmedLead && ledgerTime.Before(now.Add(startMargin)) {
		return time.Time{}, fmt.Errorf("the clocks disagree, so the old cluster's last timestamp is unknown: in the last round the ledger's time was %s and "+
			"the writer's clock showed %s, and this machine's shows %s; correct this clock, or give --start-time a time after that timestamp",
			ledgerTime.Format(time.RFC3339), c.WallTime.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return c.WallTime.Add(max(now.Sub(c.WallTime), 0) + lead + startMargin), nil
}
