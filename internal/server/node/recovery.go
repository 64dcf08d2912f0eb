package node

import (
	"encoding/json"

	"github.com/kalden/kalden/internal/network/protocol"
)

// answerRecoveryQuery handles a protocol.FrameRecovery of a gateway.
func (n *Node) answerRecoveryQuery(peer string, frame []byte) {
	var query protocol.RecoveryQuery
	if json.Unmarshal(frame[1:], &query) != nil {
		return
	}
	answer := n.Store.HandleRecoveryQuery(query)
	n.router.ExcludeStores(n.Store.ListAbandonedStores())
	answer.Names = n.agent.FindNodeNames(query.Addresses)
	if query.NeedsRegistry {
		answer.Registry = n.agent.EncodeRegistry()
	}
	if answer.LastOutcomeChunk = n.outcomeCopies.GetLastNumber(); query.MinOutcomeChunk != 0 {
		answer.OutcomeChunk, answer.CopiedOutcomes = n.outcomeCopies.ReadChunk(query.MinOutcomeChunk, query.OmittedOwners)
	}
	answerFrame := append([]byte{protocol.FrameRecovery}, protocol.EncodeJSON(answer)...)
	n.Store.RunAfterExclusionSync(func() { n.network.Send(peer, answerFrame) })
}

// holdOutcomeCopy handles a protocol.FrameOutcomeCopy of a gateway.
func (n *Node) holdOutcomeCopy(peer string, frame []byte) {
	if answer, err := n.outcomeCopies.HandleFrame(frame); err != nil {
		n.logger.Warn("dropped frame", "peer", peer, "frame_type", frame[0], "error", err)
	} else {
		n.network.Send(peer, answer)
	}
}
