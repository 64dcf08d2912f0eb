package recovery

import (
	"bytes"
	"fmt"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// After a wrong `kalden node trust-disks`, a cold range can have its majority and lack a period that a hot range has purged.
// Its leader makes it incomplete, and the replay then fills the gap.

// listColdRangesWithGaps requires that each range serves, or is in c.ranges. It omits the incomplete ones, whose gaps the replay finds.
func (c *rangeClient) listColdRangesWithGaps(directory []*protocol.Descriptor) (descriptors []*protocol.Descriptor, _ error) {
	for _, cold := range directory {
		if !keyspace.IsArchiveKey(cold.StartKey) || cold.IsIncomplete() {
			continue
		}
		hasGap := false
		if err := c.visitHotRanges(cold, func(hot *mvcc.Survey, startKey, endKey []byte) error {
			// The hot range is read first, so the cold one has had the time to store its purged period.
			survey, err := c.surveyRange(startKey, endKey)
			if err != nil || survey.CoveredID >= hot.PurgedID || bytes.Compare(survey.EndKey, endKey) < 0 {
				return err
			}
			hasGap = true
			return requireHistory(&survey)
		}); err != nil {
			return nil, err
		}
		if hasGap {
			descriptors = append(descriptors, cold)
		}
	}
	return descriptors, nil
}

// visitHotRanges yields each hot range whose rows cold archives, with the archive keys that the two share.
func (c *rangeClient) visitHotRanges(cold *protocol.Descriptor, visit func(hot *mvcc.Survey, startKey, endKey []byte) error) error {
	for _, table := range []keyspace.Table{keyspace.TableAccount, keyspace.TableRequest} {
		key := getHigherKey(cold.StartKey, keyspace.AppendArchiveKey(nil, table.GetStartKey()))
		for endKey := getLowerKey(cold.EndKey, keyspace.AppendArchiveKey(nil, table.GetEndKey())); bytes.Compare(key, endKey) < 0; {
			hot, err := c.surveyRange(keyspace.GetHotKey(key), nil)
			if err != nil {
				return err
			}
			hotEndKey := getLowerKey(endKey, keyspace.AppendArchiveKey(nil, hot.EndKey))
			if err := visit(&hot, key, hotEndKey); err != nil {
				return err
			}
			key = hotEndKey
		}
	}
	return nil
}

// planReopening requires each absent node to be named. Any of them may have been a member, and would stop the range by a conflict with its lost entries.
func (p *planner) planReopening() error {
	if name := p.findUnnamedSilentNode(p.stores); name != "" {
		return fmt.Errorf("%w: archive range %d lacks a period that %s may have, and that node would stop the range when it returns; name it as lost", ErrRefused, p.reopened[0].ID, name)
	}
	p.addLostStores(p.registered)
	for _, cold := range p.reopened {
		p.ranges = append(p.ranges, convertRange(cold, ""))
		p.addLostStores(cold.Replicas)
	}
	return p.requireNoConflict()
}

// reopenColdRanges makes p.reopened incomplete. The exclusion comes first, because a repeated command excludes nothing for an incomplete range.
func (f *survivorForcer) reopenColdRanges(p *planner) error {
	f.surveyor.surveyNodes(protocol.RecoveryQuery{AbandonedStores: p.lostStores, Survey: &protocol.ReplicaSurvey{}})
	for _, cold := range p.reopened {
		descriptor, err := f.client.completeAdmin(protocol.AdminRequest{
			Action: protocol.ActionSetRecovery, Key: cold.StartKey, Epoch: cold.Epoch, Generation: cold.Generation,
			Recovery: protocol.RangeRecovery{Stage: protocol.StageForced},
		})
		if err != nil {
			return err
		} else if !descriptor.IsIncomplete() {
			return fmt.Errorf("%w: archive range %d lacks a period, but has just changed its members, or its leader runs an earlier release; upgrade such a node, and repeat the command",
				ErrRefused, cold.ID)
		}
		f.sources.RangeKeys = append(f.sources.RangeKeys, cold.StartKey)
	}
	return nil
}

// reopenColdRangesBeforeReplay covers the gaps beside lost ranges. The replay of those reads the archive, and their purged periods can be read only after the force.
// While a range that is not lost lacks its quorum, the comparison is left to a later command.
func (f *survivorForcer) reopenColdRangesBeforeReplay() error {
	p := f.finalPlan
	if p == nil || p.waitErr != nil || len(f.client.ranges) == 0 {
		return nil
	}
	descriptors, err := f.client.describeColdRanges()
	if err == nil {
		p.reopened, err = f.client.listColdRangesWithGaps(descriptors)
	}
	if err != nil || len(p.reopened) == 0 {
		return err
	}
	return runPhases(p.planReopening, func() error { return f.reopenColdRanges(p) }, f.measureRanges)
}

// describeColdRanges asks the leaders, because the directory of a forced placement range can be outdated.
func (c *rangeClient) describeColdRanges() (descriptors []*protocol.Descriptor, _ error) {
	endKey := keyspace.AppendArchiveKey(nil, getHigherKey(keyspace.TableAccount.GetEndKey(), keyspace.TableRequest.GetEndKey()))
	for key := keyspace.GetArchiveStartKey(); bytes.Compare(key, endKey) < 0; {
		descriptor, err := c.describeRange(key)
		if err != nil {
			return nil, err
		}
		descriptors, key = append(descriptors, descriptor), descriptor.EndKey
	}
	return descriptors, nil
}
