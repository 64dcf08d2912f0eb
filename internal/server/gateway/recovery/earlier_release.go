package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/versions"
)

// A gateway from before versions.SafetyChecks cannot check a recovery, but may have the only copy of a record, which its
// upgrade would erase. It therefore keeps running and only supplies its records. A node loses nothing by its upgrade.

// repeatedChangeCount exceeds the changes of the tails that the oracle's survivor can plausibly have missed.
const repeatedChangeCount = 16

// IsEarlierRelease reports whether err is the answer of such a gateway to a step of this release.
func IsEarlierRelease(err error) bool {
	return err != nil && (strings.Contains(err.Error(), "has the unknown field number") ||
		strings.Contains(err.Error(), fmt.Sprintf("step=%d is unknown", kaldenv1.RecoverRangesRequest_DESCRIBE_GATEWAY)))
}

// coordinateStep executes request on any gateway. Once one has turned out to run an earlier release, it uses an upgraded one, or else SendLocalStep.
func (c *Command) coordinateStep(request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
	for urls := slices.Concat([]string{""}, c.GatewayURLs); c.coordinatorIndex < len(urls); c.coordinatorIndex++ {
		url := urls[c.coordinatorIndex]
		if url != "" {
			if _, err := c.sendStep(url, &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_DESCRIBE_GATEWAY}); err != nil {
				continue
			}
		}
		if response, err := c.sendStep(url, request); !IsEarlierRelease(err) {
			return response, err
		}
	}
	return c.SendLocalStep(c.addSources(request))
}

// supplyEarlierRecords fails unless the gateway has stored its records, because the report will ask for an acceptance either way.
func (c *Command) supplyEarlierRecords(url, name string) error {
	if _, err := c.SendStep(url, &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_SUPPLY_RECENT}); err != nil {
		return fmt.Errorf("gateway %s runs an earlier release, and has not supplied its newest records; keep it running, and repeat the command: %w", name, err)
	}
	c.PrintProgress(fmt.Sprintf("Gateway %s runs an earlier release, and has supplied its newest records.", name))
	return nil
}

// requireUpgradedNodes refuses a node of an earlier release that has a replica beside a lost one, and no leader or quorum.
// It would measure no watermark, and after the exclusion it would serve without the entries that it waits for.
func (p *planner) requireUpgradedNodes(replicas []surveyedReplica) error {
	var names []string
	for _, replica := range replicas {
		for _, member := range replica.Descriptor.Replicas {
			if replica.wireVersion < versions.SafetyChecks && !p.isRemaining(member) {
				names = append(names, p.getName(replica.Address))
			}
		}
	}
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the nodes %q run an earlier release, which cannot check a recovery: upgrade them, and repeat the command. "+
		"Restart no gateway: they hold the newest records", ErrRefused, slices.Compact(slices.Sorted(slices.Values(names))))
}

// repeatLastChange lengthens the changes of schedule without changing any count. A gateway of an earlier release cannot
// describe the changes that the survivor has missed, and replaces its own only by a longer list.
func repeatLastChange(schedule keyspace.TailSchedule) []keyspace.TailChange {
	var last keyspace.TailChange
	if len(schedule.Changes) > 0 {
		last = schedule.Changes[len(schedule.Changes)-1]
	}
	last = cmp.Or(last, keyspace.TailChange{MinTimestamp: 1, TailCount: schedule.InitialCount})
	return slices.Concat(schedule.Changes, slices.Repeat([]keyspace.TailChange{last}, repeatedChangeCount))
}
