package placement

import (
	"errors"

	"github.com/kalden/kalden/internal/network/protocol"
)

// PrepareRetirement fails unless a stopped node may give up the store that it had at previous.Address. It ignores previous.Store.
// It registers a store that has never reported, so that the node's next store supersedes it and its replicas are rebuilt at once.
func (c Client) PrepareRetirement(previous Node, serverGeneration uint64) error {
	check, err := c.CheckNodeChange(NodeChange{Names: []string{previous.Name}, State: StateDraining, StoreAddress: previous.Address})
	if err != nil {
		return err
	}
	if err := check.checkRetirement(); err != nil || check.UnregisteredStore == 0 {
		return err
	}
	previous.Store = check.UnregisteredStore
	// With revision zero, the write has no effect if the name or the address is already registered.
	_, err = c.executeRequest(protocol.KindWrite, request{Action: actionRegister, Node: &previous, ServerGeneration: serverGeneration})
	return err
}

// checkRetirement judges the check of a drain as the permission for a stopped node to give up its store. Placement
// must already count the node as down. Of two nodes that stop silently, each would otherwise rely on the other's last report.
func (c *NodeCheck) checkRetirement() error {
	switch {
	case c.Refusal != "":
		return errors.New(c.Refusal)
	case c.HasLiveNode:
		return errors.New("placement has not yet noticed that the node has stopped")
	}
	return nil
}
