package router

import (
	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/network/protocol"
)

// operationCostBytes is the cost of a background operation besides its result.
const operationCostBytes = 128

func (r *Router) paceOperation(kind protocol.Kind, pending pendingOperation) {
	r.backgroundPacer.Schedule(background.ClassRequest, operationCostBytes, func() { r.enqueueOperation(kind, pending) })
}

// reportToPacer charges the results of a background request, and samples the latency of an online write.
func (r *Router) reportToPacer(batch *request, response *protocol.Response) {
	switch {
	case r.backgroundPacer == nil:
	case batch.kind&protocol.KindBackground != 0:
		r.backgroundPacer.Charge(background.ClassRequest, len(response.Results))
	case batch.kind == protocol.KindWrite:
		// The sendTime of a lazy write is in the future.
		if latency := r.loop.Now() - batch.sendTime; latency >= 0 {
			r.backgroundPacer.RecordLatency(background.SignalWrite, latency, batch.byteCount)
		}
	}
}
