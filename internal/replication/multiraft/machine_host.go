package multiraft

import (
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// machineHost implements Host.
type machineHost struct{ replica *replica }

func (h machineHost) GetDescriptor() *protocol.Descriptor { return h.replica.descriptor }

func (h machineHost) GetRows() *storage.Range { return h.replica.rows }

func (h machineHost) GetTime() time.Duration {
	r := h.replica
	if r.applier.job != nil {
		return r.applier.startTime
	}
	return r.store.now
}

func (h machineHost) Propose(operation []byte) { h.replica.proposer.queueOwnWrite(operation) }

func (h machineHost) RunOffLoop(task func()) {
	r := h.replica
	r.applier.tasks = append(r.applier.tasks, task)
	r.store.executor.executable.addReplica(r)
	r.store.scheduler.triggerStep()
}

func (h machineHost) CompleteRead(ticket ReadTicket, result []byte) {
	h.replica.applier.completeRead(ticket, result)
}

func (h machineHost) DetachRead(ticket ReadTicket, read DetachedRead) {
	h.replica.applier.detachRead(detachedRead{DetachedRead: read, replica: h.replica, ticket: ticket})
}

func (h machineHost) RunGuarded(function func()) { h.replica.applier.runGuarded(function) }
