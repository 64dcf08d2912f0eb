package txn

import (
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A commit timestamp must be issued after all locks of its attempt are visible to reads. A prewrite is
// visible from its queue acknowledgement on, so the timestamp is fetched while the prewrites replicate.
// Their results then tell whether each acknowledgement was valid.

type timestampState uint8

const (
	timestampAbsent timestampState = iota
	timestampRequested
	// timestampRevoked is in flight, and will be discarded on arrival.
	timestampRevoked
	timestampReceived
)

// finalTimestamp is the timestamp of an attempt's commit or refusal.
type finalTimestamp struct {
	value uint64
	// floor is the highest timestamp that the client had when it asked for value.
	floor uint64
	// invisibleCount counts the prewrites, unsent ones too, with neither an acknowledgement nor a result.
	invisibleCount int32
	state          timestampState
}

// visibility is what an attempt knows of one prewrite's arrival at its leader.
type visibility struct {
	// position is that of the first acknowledgement, and then that of the latest result.
	position  protocol.QueuePosition
	isVisible bool
}

// observeAcknowledgement requests the timestamp once the last prewrite is visible.
func (a *attempt) observeAcknowledgement(row *visibility, position protocol.QueuePosition) {
	if a.markVisible(row, position) {
		a.requestTimestampEarly()
	}
}

func (a *attempt) markVisible(row *visibility, position protocol.QueuePosition) (isFirst bool) {
	if row.isVisible {
		return false
	}
	*row = visibility{position: position, isVisible: true}
	a.final.invisibleCount--
	return true
}

func (a *attempt) requestTimestampEarly() {
	if a.final.invisibleCount == 0 && a.final.state == timestampAbsent && a.transaction.link == nil && (a.state == statePrewriting || a.state == stateRejected) {
		a.requestTimestamp()
	}
}

// observeResult discards the timestamp unless the result comes from the copy that was acknowledged before
// it was requested. Another leader may have served a read without that copy, and a later copy may have
// been admitted on a credit that committed above the timestamp.
func (a *attempt) observeResult(row *visibility, position protocol.QueuePosition) {
	if a.markVisible(row, position) || position == row.position && position.Sequence != 0 {
		return
	}
	row.position = position
	a.discardTimestamp()
}

func (a *attempt) discardTimestamp() {
	switch a.final.state {
	case timestampRequested:
		a.final.state = timestampRevoked
	case timestampReceived:
		a.final.state = timestampAbsent
	default:
	}
}

func (a *attempt) requestTimestamp() {
	a.final.state, a.final.floor = timestampRequested, max(a.transaction.client.highestTimestamp, a.identity.StartTimestamp)
	client, rows := a.transaction.client, a.getAccountRows()
	client.writes = client.writes[:0]
	for index := range rows {
		client.writes = append(client.writes, oracle.Write{Hash: keyspace.GetAccountHash(rows[index].key), Sequence: rows[index].position.Sequence})
	}
	client.options.Oracle.GetCommitTimestamp(client.writes, a.deadline, a)
}

// awaitTimestamp follows the last result, after which a timestamp can no longer be revoked.
func (a *attempt) awaitTimestamp() {
	switch a.final.state {
	case timestampAbsent:
		a.requestTimestamp()
	case timestampReceived:
		a.sendDecision(nil)
	default:
	}
}

func (a *attempt) handleFinalTimestamp(timestamp uint64, err error) {
	if err == nil && a.final.state == timestampRequested {
		a.final.state, a.final.value = timestampReceived, timestamp
	} else {
		a.final.state = timestampAbsent
	}
	switch {
	case a.state != stateLocked && a.state != stateRefusable:
	case err != nil:
		a.sendDecision(err)
	default:
		a.awaitTimestamp()
	}
}
