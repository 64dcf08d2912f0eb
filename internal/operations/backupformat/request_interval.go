package backupformat

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence/tiles"
)

// VisitRequests passes the refusals and cancellations whose start timestamps are in selected to visit, one segment at a time.
// It reads no list that precedes selected. The caller checks the attestation, and CheckPreviousLists from selected.Min.
func (l SegmentList) VisitRequests(ctx context.Context, store tiles.Store, selected Interval, visit func([]*kaldenv1.UncommittedRequest) error) error {
	for {
		var overlapping SegmentList
		for index, hash := range l.Segments {
			if index >= len(l.Intervals) || l.Intervals[index].Min <= selected.Max && l.Intervals[index].Max >= selected.Min {
				overlapping.Segments = append(overlapping.Segments, hash)
			}
		}
		err := overlapping.VisitSegments(ctx, store, func(content []byte) error {
			var segment kaldenv1.ScanUncommittedRequestsResponse
			if err := proto.Unmarshal(content, &segment); err != nil {
				return err
			}
			return visit(slices.DeleteFunc(segment.Requests, func(request *kaldenv1.UncommittedRequest) bool {
				return request.StartTimestamp < selected.Min || request.StartTimestamp > selected.Max
			}))
		})
		if err != nil || l.Previous == "" || len(l.Intervals) > 0 && l.Intervals[0].Max < selected.Min {
			return err
		}
		if l, err = ReadSegmentList(store, l.Previous); err != nil {
			return err
		}
	}
}
