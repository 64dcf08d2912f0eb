package txn

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// absenceProbe is a protocol.ReplicaOperation that asks the replicas of a request range until a key index decides one key.
type absenceProbe struct {
	protocol.EncodedOperation
	acceptsUnverified bool
}

func (p *absenceProbe) IsCurrent(result []byte) bool {
	verdict := p.decodeVerdict(result)
	return verdict == keyindex.VerdictAbsent || verdict == keyindex.VerdictMatch
}

func (p *absenceProbe) decodeVerdict(result []byte) keyindex.Verdict {
	if len(result) != 2 || mvcc.Status(result[0]) != mvcc.StatusOK {
		return keyindex.VerdictUnknown
	} else if p.acceptsUnverified && keyindex.Verdict(result[1]) == keyindex.VerdictUnverified {
		return keyindex.VerdictAbsent
	}
	return keyindex.Verdict(result[1])
}

// probeAnyIndex yields whether the key index of any replica has digest, or lacks it in the periods up to purgedID.
// If none can tell, it yields the verdict of the leader.
func probeAnyIndex(sender protocol.Sender, deadline time.Duration, digest Digest, purgedID uint64, acceptsUnverified bool, done func(keyindex.Verdict)) {
	probe := &absenceProbe{acceptsUnverified: acceptsUnverified}
	probe.Key, probe.Payload = keyspace.AppendRequestKey(nil, digest), mvcc.AppendProbeKeyIndex(nil, []Digest{digest}, purgedID)
	probe.Done = func(result []byte, err error) {
		if err != nil {
			result = nil
		}
		done(probe.decodeVerdict(result))
	}
	sender.Send(protocol.KindReplicaRead, deadline, probe)
}

// findSharedPrefix reports whether the archive has a row with the prefix of digest, which explains a match in a key index.
func findSharedPrefix(sender protocol.Sender, deadline time.Duration, digest Digest, purgedID uint64, done func(isFound bool)) {
	prefix := keyindex.GetPrefix(keyspace.AppendRequestKey(nil, digest))
	scan := mvcc.Scan{
		Kind: mvcc.ScanRequests, MaxTimestamp: math.MaxUint64,
		StartKey: keyspace.AppendArchiveKey(nil, keyindex.GetLowestKey(prefix)), EndKey: keyspace.AppendArchiveKey(nil, keyindex.GetLowestKey(prefix+1)),
	}
	readArchive(sender, deadline, scan.StartKey, scan.AppendTo(nil), purgedID, func(answer reply) {
		page, _, err := decodeRowPage(scan.Kind, answer)
		// The repair may have restored the key's own row since its lookup.
		for _, row := range page.rows {
			if Digest(row.Key[1:]) == digest {
				done(false)
				return
			}
		}
		done(err == nil && len(page.rows) > 0)
	})
}

// lookUpArchivedRequest is findArchivedRequest for a key that the index of its leader has not proven absent. If the archive cannot
// prove that either, the index of another replica may.
func lookUpArchivedRequest(sender protocol.Sender, deadline time.Duration, digest Digest, purgedID uint64, state ArchiveState, requiredCoverage uint64, done func(reply)) {
	findArchivedRequest(sender, deadline, digest, max(purgedID, requiredCoverage), state != ArchiveComplete, func(archived reply) {
		// Only a cluster that b2df62df or a later release has restored lacks history, and it needs no repair.
		lacksHistory := errors.Is(archived.err, ErrMissingHistory)
		if state >= ArchiveUnchecked || !errors.Is(archived.err, ErrArchiveUnderRepair) && !lacksHistory {
			done(archived)
			return
		}
		finishLookup := func(isNew bool) {
			switch {
			case isNew:
				done(reply{status: mvcc.StatusNotFound})
			case !lacksHistory && (state == ArchiveUnderReview || state == ArchiveUnderVerifiedReview):
				done(reply{status: archived.status, err: errUndecidedInReview})
			default:
				done(reply{status: archived.status, err: archived.err})
			}
		}
		isTrusted := state == ArchiveUnderTrustedReview && !lacksHistory
		probeAnyIndex(sender, deadline, digest, purgedID, isTrusted || state == ArchiveUnderReview || lacksHistory, func(verdict keyindex.Verdict) {
			if isTrusted && verdict == keyindex.VerdictMatch {
				findSharedPrefix(sender, deadline, digest, purgedID, finishLookup)
			} else {
				finishLookup(verdict == keyindex.VerdictAbsent || isTrusted && verdict == keyindex.VerdictUnindexed)
			}
		})
	})
}

// readKeyIndex yields the payload of a read of a key index. It is valid until done returns.
func readKeyIndex(sender protocol.Sender, deadline time.Duration, key, read []byte, done func(payload []byte, err error)) {
	sender.Send(protocol.KindReplicaRead, deadline, &protocol.EncodedOperation{Key: key, Payload: read, Done: func(result []byte, err error) {
		answer := decodeReply(result, err)
		if answer.err == nil && answer.status != mvcc.StatusOK {
			answer.err = fmt.Errorf("status=%d", answer.status)
		}
		done(answer.payload, answer.err)
	}})
}

// ProbeKeyIndex yields one keyindex.Verdict per digest from the replica of sender, which must have all of them.
func ProbeKeyIndex(sender protocol.Sender, deadline time.Duration, digests []Digest, purgedID uint64, done func([]keyindex.Verdict, error)) {
	readKeyIndex(sender, deadline, keyspace.AppendRequestKey(nil, digests[0]), mvcc.AppendProbeKeyIndex(nil, digests, purgedID), func(payload []byte, err error) {
		verdicts := make([]keyindex.Verdict, len(digests)) // A missing byte is keyindex.VerdictUnknown.
		for index, verdict := range payload[:min(len(payload), len(verdicts))] {
			verdicts[index] = keyindex.Verdict(verdict)
		}
		done(verdicts, err)
	})
}

// KeyIndexPage has the ascending prefixes of a key index up to that of EndKey.
type KeyIndexPage struct {
	Prefixes []uint64
	EndKey   []byte
}

// ReadKeyIndex yields the page from startKey on of the key index of the replica of sender.
func ReadKeyIndex(sender protocol.Sender, deadline time.Duration, startKey []byte, done func(KeyIndexPage, error)) {
	readKeyIndex(sender, deadline, startKey, mvcc.AppendReadKeyIndex(nil, startKey), func(payload []byte, err error) {
		var page KeyIndexPage
		if err == nil {
			page.Prefixes, page.EndKey, err = mvcc.DecodeKeyIndexPage(payload)
		}
		done(page, err)
	})
}

// ReadPurgedIDs yields, for each digest, the purged ID of its range if that has no final row of it, and otherwise 0.
func (c *Reader) ReadPurgedIDs(digests []Digest, deadline time.Duration, done func([]uint64, error)) {
	gatherResults(len(digests), func(index int, done func(uint64, error)) {
		key := keyspace.AppendRequestKey(nil, digests[index])
		c.sendOperation(protocol.KindRead, deadline, key, mvcc.AppendReadRequest(nil, key, false), func(hot reply) {
			if !hot.isProvisional() {
				done(0, hot.err)
				return
			}
			purgedID, _, err := mvcc.DecodePurgedID(hot.payload)
			done(purgedID, err)
		})
	}, done)
}
