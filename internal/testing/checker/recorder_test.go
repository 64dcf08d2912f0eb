package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestEachWrongFieldOfAResultIsNamed(t *testing.T) {
	for field, forge := range map[string]func(*kaldenv1.TransferResult){
		"":            func(*kaldenv1.TransferResult) {},
		"request_key": func(result *kaldenv1.TransferResult) { result.RequestKey = "other" },
		"is_final":    func(result *kaldenv1.TransferResult) { result.Outcome = kaldenv1.Outcome_INVALID },
		"commit_time": func(result *kaldenv1.TransferResult) { result.CommitTimestamp++ },
		"identity":    func(result *kaldenv1.TransferResult) { result.Identity = "" },
	} {
		result := &kaldenv1.TransferResult{
			RequestKey: "key", Identity: "payments", Outcome: kaldenv1.Outcome_COMMITTED, IsFinal: true,
			CommitTimestamp: 1798761600000000010, CommitTime: "2027-01-01T00:00:00.000000010Z",
		}
		forge(result)
		require.Equal(t, field, findWrongField(result, "payments", "key", true))
	}
}
