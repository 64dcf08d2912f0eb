package recovery

import (
	"encoding/hex"
	"fmt"
	"slices"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// maxDescriptionAttempts bounds the calls of Command.GetRange for one range.
const maxDescriptionAttempts = 5

// checkReleasingGateway refuses a release that would leave locks to a delayed commit, because a gateway of an earlier release
// has neither removeRolledBackLocks nor removeUnrecordedLocks. incomplete has the ranges of the replay.
func (c *Command) checkReleasingGateway(incomplete []*kaldenv1.RecoveredRange) error {
	var reason string
	switch {
	case !c.lacksUpgradedGateway:
		return nil
	case len(c.sources.RolledBackIDs) > 0:
		reason = fmt.Sprintf("%d undecided attempts must be rolled back", len(c.sources.RolledBackIDs))
	case mayLackAttempts(incomplete) && !c.areAllAccountsIncomplete(incomplete):
		reason = "a complete account range may have locks of attempts whose records are lost"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s, but every gateway that answers runs an earlier release, which leaves their locks to a delayed commit, "+
		"so the ranges stay incomplete: stop one gateway with SIGTERM, start it with this release, and repeat the command", ErrRefused, reason)
}

// mayLackAttempts reports whether an attempt can have lost both its evidence row and its request row, which any cold range may have had.
func mayLackAttempts(incomplete []*kaldenv1.RecoveredRange) bool {
	hasRangeOf := func(table keyspace.Table) bool {
		return slices.ContainsFunc(incomplete, func(target *kaldenv1.RecoveredRange) bool { return target.Table == table.String() })
	}
	hasColdRange := slices.ContainsFunc(incomplete, func(target *kaldenv1.RecoveredRange) bool { return keyspace.IsArchiveKey(target.StartKey) })
	return hasRangeOf(keyspace.TableEvidence) && (hasRangeOf(keyspace.TableRequest) || hasColdRange)
}

// areAllAccountsIncomplete is true only if the leaders of incomplete show that those ranges cover the account table.
// The replay of every release drops the locks of such ranges.
func (c *Command) areAllAccountsIncomplete(incomplete []*kaldenv1.RecoveredRange) bool {
	rangeIDsByStartKey := map[string]uint64{}
	for _, target := range incomplete {
		rangeIDsByStartKey[hex.EncodeToString(target.StartKey)] = target.RangeId
	}
	for key := hex.EncodeToString(keyspace.TableAccount.GetStartKey()); key != hex.EncodeToString(keyspace.TableAccount.GetEndKey()); {
		rangeID, isIncomplete := rangeIDsByStartKey[key]
		if !isIncomplete {
			return false
		}
		info := c.describeAtLeader(rangeID)
		if info.GetStartKey() != key {
			return false
		}
		key = info.EndKey
	}
	return true
}

// describeAtLeader returns nil if no leader answers, because a cached description can precede a split.
func (c *Command) describeAtLeader(rangeID uint64) *kaldenv1.RangeInfo {
	for range maxDescriptionAttempts {
		if info, err := c.GetRange(&kaldenv1.GetRangeRequest{Selector: &kaldenv1.RangeSelector{RangeId: rangeID}}); err == nil && info.Leader != "" {
			return info
		}
	}
	return nil
}
