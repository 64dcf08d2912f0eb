package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/server/config"
)

// checkHotVoterCount fails if the topology would give a new node another hot_voter_count than all nodes whose configuration
// the directory has. Placement follows the setting of its leader, so that one node could change every range.
func (d *Directory) checkHotVoterCount() (mismatch error) {
	newCount := cmp.Or(d.topology.Settings.Placement.HotVoterCount, quorum.MaxVoterCount)
	for _, member := range d.topology.Nodes {
		var settings config.Node
		path := GetConfigFile(d.GetNodeDirectory(member.Name))
		if err := config.ReadJSON(path, &settings); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		count := cmp.Or(settings.Placement.HotVoterCount, quorum.MaxVoterCount)
		if count == newCount {
			return nil
		}
		mismatch = fmt.Errorf("a new node would get hot_voter_count=%d, but %s and the other nodes have %d: set settings.placement.hot_voter_count in operator/topology.json", newCount, path, count)
	}
	return mismatch
}
