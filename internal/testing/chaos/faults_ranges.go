package chaos

import (
	"context"
	"fmt"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// drawRange selects the evidence tail or a random one of the first thousand ranges.
func (s *schedule) drawRange() *kaldenv1.RangeSelector {
	draw := s.random.Uint64()
	ctx, cancel := context.WithTimeout(s.ctx, queryTimeout)
	defer cancel()
	page, _ := s.client.Admin.ListRanges(ctx, &kaldenv1.ListRangesRequest{PageSize: 1000}) // Without it, the tail is the target.
	if ranges := page.GetRanges(); len(ranges) > 0 && draw%3 != 0 {
		return &kaldenv1.RangeSelector{RangeId: ranges[draw/3%uint64(len(ranges))].RangeId}
	}
	return &kaldenv1.RangeSelector{Table: "evidence"}
}

// recordCommand counts only the commands that took effect. Other faults may make them fail.
func (s *schedule) recordCommand(kind string, info *kaldenv1.RangeInfo, err error) {
	if err == nil {
		s.events.addEvent(kind, fmt.Sprintf("%s range %d, led by %s", info.Table, info.RangeId, info.Leader))
	}
}

func (s *schedule) splitRange() error {
	response, err := s.client.Admin.SplitRange(s.ctx, &kaldenv1.SplitRangeRequest{Selector: s.drawRange()})
	s.recordCommand("split_range", response.GetRight(), err)
	return nil
}

func (s *schedule) transferLeader() error {
	info, err := s.client.Admin.TransferLeader(s.ctx, &kaldenv1.TransferLeaderRequest{Selector: s.drawRange()})
	s.recordCommand("transfer_leader", info, err)
	return nil
}
