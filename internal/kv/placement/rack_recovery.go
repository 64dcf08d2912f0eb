package placement

import (
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// revisionsPerRecovery exceeds the changes of the order that only the lost replicas of placement can have had.
const revisionsPerRecovery = 16

// RackPreference is a stored result of Client.PreferRacks.
type RackPreference = rackPreference

// ReadRackPreference returns the stored preference.
func (c Client) ReadRackPreference() (RackPreference, error) {
	result, err := c.executeRequest(protocol.KindRead, request{Action: actionCheckRacks})
	return result.RackPreference, err
}

// RestoreRackPreference writes the racks of lost until the stored revision is at least that of lost. A replica accepts only the next revision.
func (c Client) RestoreRackPreference(lost RackPreference) error {
	for {
		stored, err := c.ReadRackPreference()
		if err != nil || stored.Revision >= lost.Revision {
			return err
		}
		next := rackPreference{Revision: stored.Revision + 1, Racks: lost.Racks}
		if _, err := c.executeRequest(protocol.KindWrite, request{Action: actionPreferRacks, RackPreference: next}); err != nil {
			return err
		}
	}
}

// SupersedeLostRacks must follow PreferRacks with racks. It raises the revision above those of the histories that recoveries
// of placement have lost, which a gateway may still remember, and returns the stored preference.
func (c Client) SupersedeLostRacks(racks []string) (RackPreference, error) {
	status, err := c.DescribeRange(keyspace.TablePlacement.GetStartKey())
	if err == nil {
		err = c.RestoreRackPreference(RackPreference{Revision: status.Descriptor.Epoch / protocol.ForcedCounterGap * revisionsPerRecovery, Racks: racks})
	}
	if err != nil {
		return RackPreference{}, err
	}
	return c.ReadRackPreference()
}
