package recovery

import (
	"bytes"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/archiverepair"
)

// findRepairGap treats the request keys of cold as those of a range without a survivor, if it may have missed the archive repair.
// It then lacks rows of periods that its coverage includes.
func (c *factCollector) findRepairGap(cold *incompleteRange) error {
	gap := coverageGap{
		startKey: getHigherKey(cold.StartKey, keyspace.AppendArchiveKey(nil, keyspace.TableRequest.GetStartKey())),
		endKey:   getLowerKey(cold.EndKey, keyspace.AppendArchiveKey(nil, keyspace.TableRequest.GetEndKey())),
	}
	if bytes.Compare(gap.startKey, gap.endKey) >= 0 {
		return nil
	}
	if err := c.completeCall(func(time.Duration) (err error) {
		gap.periodID, err = archiverepair.ReadRequiredCoverage(c.task, c.transactions, c.gateway.Timing)
		return err
	}); err != nil || gap.periodID == 0 {
		return err
	}
	survey, err := c.surveyRange(gap.startKey, gap.endKey)
	if err == nil && survey.CoveredID < gap.periodID {
		cold.gaps, cold.coveredWatermark = append(cold.gaps, gap), 0
		c.archiveLoss.lacksFirstRequestPeriod = true
	}
	return err
}
