package placement

import "github.com/kalden/kalden/internal/network/protocol"

// RackPreference is a stored result of Client.PreferRacks.
type RackPreference = rackPreference

// ReadRackPreference needs versions.Extensions.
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
