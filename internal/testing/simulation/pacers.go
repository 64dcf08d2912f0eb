package simulation

import "github.com/kalden/kalden/internal/base/background"

// GetPacerStatistics requires a running node.
func (n *Node) GetPacerStatistics() background.Statistics {
	return n.opened.Store.GetPacer().GetStatistics()
}
