package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

func TestLongReportArrivesInPages(t *testing.T) {
	missing := map[uint64]*kaldenv1.UnestablishedTransfer{}
	for id := range uint64(maxListedCount + 1) {
		missing[id] = &kaldenv1.UnestablishedTransfer{TransferId: id, AccountAmounts: map[string]int64{strings.Repeat("a", 1000): 1}}
	}
	command := &Command{SendStep: func(_ string, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
		page := (&reportBuilder{plan: &decision.Plan{}, missing: missing}).buildReport(request)
		require.False(t, page.IsCompleted)
		require.Less(t, proto.Size(page), 4<<20)
		return page, nil
	}}
	report, err := command.replayOutcomes()
	require.NoError(t, err)
	require.EqualValues(t, maxListedCount+1, report.MissingRecordCount)
	require.EqualValues(t, maxListedCount-1, report.MissingRecords[len(report.MissingRecords)-1].TransferId)
	for index, listed := range report.MissingRecords {
		require.EqualValues(t, index, listed.TransferId)
	}
}

func TestLossIDAcceptsOnlyItsOwnLoss(t *testing.T) {
	buildReport := func(bound uint64, acceptedLossID string, lostStarts ...uint64) *kaldenv1.RecoverRangesResponse {
		builder := &reportBuilder{scope: replayScope{interval: interval{bound: bound}}, plan: &decision.Plan{}}
		for _, start := range lostStarts {
			builder.plan.Verdicts = append(builder.plan.Verdicts, &decision.Verdict{Attempt: decision.Attempt{StartTimestamp: start}, MayBeAcknowledged: true})
		}
		return builder.buildReport(&kaldenv1.RecoverRangesRequest{AcceptedLossId: acceptedLossID})
	}
	require.True(t, buildReport(100, "").IsCompleted)
	first := buildReport(100, "", 10)
	require.False(t, first.IsCompleted)
	require.True(t, buildReport(200, first.LossId, 10, 150).IsCompleted)
	require.False(t, buildReport(200, first.LossId, 10, 50).IsCompleted)
}
