package archive

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// confirmPage returns nil once a majority of the voters has the rows of expected in [p.cursor, endKey), and none has
// reported others. The purge deletes the rows of all replicas, so a leader that has lost some must not be the only
// source of the archive. The leader is asked too, because it may have changed since the page was read.
func (p *pass) confirmPage(expected mvcc.RowDigest, endKey []byte) error {
	for deadline := p.getDeadline(); p.Loop.Now() < deadline; p.task.Sleep(p.Timing.Apply(splitPollInterval)) {
		route, isCached := p.GetRoute(p.cursor)
		if !isCached || bytes.Compare(route.Descriptor.EndKey, endKey) < 0 {
			return errSuperseded
		}
		descriptor := getNewerDescriptor(route.Descriptor, p.span)
		digests := p.askVoters(descriptor, mvcc.AppendDigestFrozenRows(nil, p.cursor, endKey, p.periodID), deadline)
		for _, voter := range descriptor.Replicas {
			payload, hasAnswered := digests[voter.Address]
			if actual, err := mvcc.DecodeRowDigest(payload); hasAnswered && (err != nil || actual != expected) {
				return fmt.Errorf("the replicas differ, so none is purged; run kalden audit: the leader read %+v, and address=%s has %+v", expected, voter.Address, actual)
			}
		}
		if digests.hasQuorum(descriptor) {
			return nil
		}
	}
	return fmt.Errorf("no majority of the voters has confirmed the page: %w", protocol.ErrDeadlineExceeded)
}

var errLostPage = errors.New("the cold range has lost a page that it had acknowledged, so the period is copied again")

// confirmCoverage returns nil if each cold range of the span still has the period. A cold range can lose
// acknowledged pages while the purge waits, and the cursor never moves back.
func (p *pass) confirmCoverage() error {
	startKey, endKey := keyspace.AppendArchiveKey(nil, p.span.StartKey), keyspace.AppendArchiveKey(nil, p.span.EndKey)
	for bytes.Compare(startKey, endKey) < 0 {
		nextKey, err := p.confirmColdRange(startKey, endKey)
		if err != nil {
			return fmt.Errorf("confirm the coverage of key=%x: %w", startKey, err)
		}
		startKey = nextKey
	}
	return nil
}

// confirmColdRange asks the leader of the cold range of startKey, and then its voters. It returns the end of the range once
// all that answer have applied the period, or a majority has and the others are slow.
func (p *pass) confirmColdRange(startKey, endKey []byte) (nextKey []byte, _ error) {
	read, slowTime := mvcc.AppendReadCoverage(nil, startKey, endKey), p.Loop.Now()+p.Timing.Apply(slowVoterDelay)
	for deadline := p.getDeadline(); p.Loop.Now() < deadline; p.task.Sleep(p.Timing.Apply(splitPollInterval)) {
		payload, err := p.execute(protocol.KindRead, startKey, read)
		if err != nil {
			return nil, err
		}
		coveredID, cold, err := mvcc.DecodeCoverage(payload)
		if err != nil {
			return nil, err
		}
		if coveredID < p.periodID {
			return nil, fmt.Errorf("range_id=%d has covered_id=%d, expected %d: %w", cold.ID, coveredID, p.periodID, errLostPage)
		}
		route, _ := p.GetRoute(startKey)
		descriptor := getNewerDescriptor(route.Descriptor, cold)
		answers := p.askVoters(descriptor, read, deadline)
		var awaited []string
		for address, answer := range answers {
			if appliedID, applied, err := mvcc.DecodeCoverage(answer); err != nil || appliedID < p.periodID || bytes.Compare(applied.EndKey, cold.EndKey) < 0 {
				if delete(answers, address); !slices.Contains(p.slowVoters, address) {
					awaited = append(awaited, address)
				}
			}
		}
		if answers.hasQuorum(descriptor) && (len(awaited) == 0 || p.Loop.Now() >= slowTime) {
			p.addSlowVoters(awaited)
			return cold.EndKey, nil
		}
	}
	return nil, fmt.Errorf("no majority of the voters has applied the period: %w", protocol.ErrDeadlineExceeded)
}
