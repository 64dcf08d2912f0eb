package admin

import (
	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// CollectStatus runs the part of GetStatus that asks placement.
func CollectStatus(logic *core.Core, client placement.Client) *kaldenv1.ClusterStatus {
	return NewService(logic, &config.Gateway{}, nil).collectStatus(client)
}

// SurveyCluster runs the handler of GetStatus on logic, in a Service that has not listed the nodes before.
func SurveyCluster(logic *core.Core, client placement.Client) *kaldenv1.ClusterStatus {
	return NewService(logic, &config.Gateway{}, nil).surveyCluster(client).status
}

// DescribeLock runs the part of GetOverview that describes the oldest lock.
func DescribeLock(logic *core.Core, client placement.Client, key []byte) *kaldenv1.LockInfo {
	details := new(placement.Details)
	details.Locks.OldestKey = key
	return NewService(logic, &config.Gateway{}, nil).describeOldestLock(client, details)
}

// ListRangePage runs the handler of ListRanges.
func ListRangePage(logic *core.Core, client placement.Client, startKey []byte, pageSize int) (*kaldenv1.ListRangesResponse, error) {
	return NewService(logic, &config.Gateway{}, nil).listRangePage(client, startKey, pageSize)
}
