package recovery

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// A span without a surviving replica continues from an empty one. That has the watermark 0 and no coverage, so the replay derives all
// its rows: those of an evidence range from the backup, and all others from the evidence table.

// creationPlanner chooses the empty replicas.
type creationPlanner struct {
	*planner
	surveyor *nodeSurveyor
	// all has every replica of the cluster.
	all *clusterSurvey
	// directory has the descriptors of placement, or none while that is unavailable.
	directory []*protocol.Descriptor
}

func refuseMissingReplica(span *protocol.Descriptor, format string, arguments ...any) error {
	return fmt.Errorf("%w: the %s range at key=%x has no surviving replica%s", ErrRefused, convertRange(span, "").Table, span.StartKey, fmt.Sprintf(format, arguments...))
}

// planCreations fills creations and the fields beside it, or fails if no source has the rows of a span.
func (p creationPlanner) planCreations() error {
	current := p.all.listCurrentDescriptors()
	spans := p.listMissingSpans(current)
	if len(spans) == 0 {
		return nil
	}
	for _, span := range spans {
		if !isDerivable(span) {
			return refuseMissingReplica(span, "; bring back one of its disks, or restore a backup")
		}
	}
	if err := cmp.Or(p.requireAllNodes(spans[0]), p.requireAttachedHistory(spans[0], current)); err != nil {
		return err
	}
	known := slices.Concat(current, p.directory)
	for _, span := range spans {
		if slices.ContainsFunc(p.directory, func(listed *protocol.Descriptor) bool {
			return listed.Overlaps(span) && !isSuperseded(listed, current) && !p.isLost(listed)
		}) {
			return fmt.Errorf("%w: no node lists a running replica of the range at key=%x, which has not lost its majority; repeat the command", errIncompleteSurvey, span.StartKey)
		}
		host, err := p.chooseHost(span)
		if err != nil {
			return err
		}
		created := newEmptyDescriptor(span, host, known)
		planned := convertRange(created, "")
		planned.StartsEmpty, p.creations, p.ranges = true, append(p.creations, created), append(p.ranges, planned)
	}
	// Placement may have missed the members of those spans, so any named store can be one.
	for _, descriptor := range known {
		p.addLostStores(descriptor.Replicas)
	}
	p.addLostStores(p.all.registered)
	return nil
}

// listMissingSpans returns the spans for which no replica of current stands. One that has missed splits stands only for
// the keys up to the next range that has replicas of its own. A span has the ID of the directory's range that starts with it.
// Lost parts of one account's history form one span, as they do without the directory.
func (p creationPlanner) listMissingSpans(current []*protocol.Descriptor) (spans []*protocol.Descriptor) {
	key := keyspace.TablePlacement.GetStartKey()
	for _, next := range append(slices.Clip(current), &protocol.Descriptor{StartKey: keyspace.TableJournal.GetEndKey()}) {
		for bytes.Compare(key, next.StartKey) < 0 {
			span := &protocol.Descriptor{StartKey: key, EndKey: getLowerKey(next.StartKey, keyspace.GetTable(key).GetEndKey())}
			for _, listed := range p.directory {
				if bytes.Equal(listed.StartKey, key) {
					span.ID = listed.ID
				} else if span.ContainsKey(listed.StartKey) && !dividesAccount(listed.StartKey) {
					span.EndKey = listed.StartKey
				}
			}
			spans, key = append(spans, span), span.EndKey
		}
		key = next.EndKey
	}
	return spans
}

func dividesAccount(key []byte) bool {
	return keyspace.GetTable(key) == keyspace.TableAccount && isInsideHistory(key)
}

// isDerivable is false for an account range that has only a part of an account's history, because a replay writes to the range of the account's key.
func isDerivable(span *protocol.Descriptor) bool {
	switch keyspace.GetTable(span.StartKey) {
	case keyspace.TableAccount:
		return !isInsideHistory(span.StartKey) && !isInsideHistory(span.EndKey)
	case keyspace.TableRequest, keyspace.TableEvidence:
		return true
	default:
		return keyspace.IsArchiveKey(span.StartKey)
	}
}

// requireAllNodes fails unless each node is named as lost, or shows that it has no replica of span. That includes one of an interrupted command.
func (p creationPlanner) requireAllNodes(span *protocol.Descriptor) error {
	if name := p.findUnnamedSilentNode(p.all.stores); name != "" {
		return refuseMissingReplica(span, " on the nodes that answer; start %s, or name it as lost too", name)
	}
	for _, address := range slices.Sorted(maps.Keys(p.all.answers)) {
		switch p.all.answers[address].Creation {
		case protocol.CreationIdle:
		case protocol.CreationPending:
			return fmt.Errorf("%w: %s is creating a replica; repeat the command", errIncompleteSurvey, p.getName(address))
		default:
			return refuseMissingReplica(span, ", and %s cannot create one; upgrade that node, bring back one of the lost disks, or restore a backup", p.getName(address))
		}
	}
	return nil
}

// requireAttachedHistory fails if a range lacks rows from before the snapshot of a restore, because the replay starts at the first record.
func (p creationPlanner) requireAttachedHistory(span *protocol.Descriptor, current []*protocol.Descriptor) error {
	if lacks, err := p.lacksHistory(current, keyspace.TableEvidence, keyspace.TableJournal); err != nil || !lacks {
		return err
	}
	return refuseMissingReplica(span, ", and its rows cannot be derived without the history that `kalden restore-history` attaches; "+
		"bring back one of its disks, or restore a backup")
}

// lacksHistory reports whether a range of current in one of tables lacks such rows, or would after its force.
func (p creationPlanner) lacksHistory(current []*protocol.Descriptor, tables ...keyspace.Table) (bool, error) {
	for _, descriptor := range current {
		if !slices.Contains(tables, keyspace.GetTable(descriptor.StartKey)) {
			continue
		}
		// A range never loses its history, unless a force sets it back to its survivor.
		var forcedStore protocol.StoreID
		if index := slices.IndexFunc(p.commands, func(command protocol.ForceCommand) bool { return command.RangeID == descriptor.ID }); index >= 0 {
			forcedStore = p.commands[index].Store
		}
		var replicas []*surveyedReplica
		for index := range p.all.replicas {
			if replica := &p.all.replicas[index]; replica.Descriptor.ID == descriptor.ID && replica.Store == cmp.Or(forcedStore, replica.Store) {
				replicas = append(replicas, replica)
			}
		}
		described, err := p.surveyor.fetchAnyState(p.all, replicas)
		if err != nil {
			return false, err
		} else if len(described) == 0 {
			return false, fmt.Errorf("%w: no replica of range %d has described its state; upgrade their nodes, and repeat the command", errIncompleteSurvey, descriptor.ID)
		}
		if !slices.ContainsFunc(described, func(replica *surveyedReplica) bool { return !mvcc.LacksHistory(replica.State) }) {
			return true, nil
		}
	}
	return false, nil
}

// chooseHost is deterministic, so that concurrent commands create one replica.
func (p creationPlanner) chooseHost(span *protocol.Descriptor) (protocol.Location, error) {
	var hosts []protocol.Location
	for _, address := range slices.Sorted(maps.Keys(p.all.stores)) {
		host := protocol.Location{Store: p.all.stores[address], Address: address}
		if !slices.Contains(p.all.abandoned, host.Store) && !slices.ContainsFunc(slices.Concat(p.all.replicas, p.all.damaged), func(replica surveyedReplica) bool {
			return replica.Store == host.Store && replica.Descriptor.Overlaps(span)
		}) {
			hosts = append(hosts, host)
		}
	}
	if len(hosts) == 0 {
		return protocol.Location{}, refuseMissingReplica(span, ", and each node has an outdated replica of its keys; start a node with an empty disk, and repeat the command")
	}
	return hosts[hashKey(span.StartKey)%uint64(len(hosts))], nil
}

func hashKey(key []byte) uint64 {
	hash := sha256.Sum256(key)
	return binary.BigEndian.Uint64(hash[:])
}

// newEmptyDescriptor returns one that supersedes all of known, and those that only the lost replicas have had.
func newEmptyDescriptor(span *protocol.Descriptor, host protocol.Location, known []*protocol.Descriptor) *protocol.Descriptor {
	created := *span
	for _, other := range known {
		created.Generation, created.Epoch = max(created.Generation, other.Generation+protocol.ForcedCounterGap), max(created.Epoch, other.Epoch+protocol.ForcedCounterGap)
		created.NextReplicaID = max(created.NextReplicaID, other.NextReplicaID+protocol.ForcedCounterGap)
	}
	// Bit 62 is that of a split's range ID.
	created.ID = cmp.Or(span.ID, protocol.RangeID(hashKey(span.StartKey)>>2|1<<62))
	created.Replicas = []protocol.Replica{{Location: host, ID: created.NextReplicaID, Role: quorum.RoleVoter}}
	created.NextReplicaID++
	// StageForced would let the watermark rise to the snapshot of a restore, whose effects this replica lacks.
	created.Recovery = protocol.RangeRecovery{Stage: protocol.StageMeasured, IsWatermark: true}
	return &created
}

// checkEvidenceSources fails unless the backup has every outcome of each empty evidence range. If the lost disks are erased, the
// gateways may supply the newest ones: a later refusal then takes no way back from the operator.
func (r *recoveryRequest) checkEvidenceSources(creations []*protocol.Descriptor) error {
	view, backup := r.client.newJournalView(r.client.gateway.Sealer.GetJournalState(), r.sources), r.sources.Backup
	for _, created := range creations {
		if keyspace.GetTable(created.StartKey) != keyspace.TableEvidence {
			continue
		}
		if backup == nil {
			return refuseMissingReplica(created, "; repeat the command with --backup, or bring back one of its disks")
		}
		coverage := view.computeBackupCoverage(backup)
		isCovered := mvcc.IsClosedSpan(created, coverage.CoveredStart) && !slices.ContainsFunc(coverage.UndecidedStarts, func(start uint64) bool {
			return created.ContainsKey(keyspace.AppendEvidenceKey(nil, created.EndKey[1], start))
		})
		if !isCovered && !r.sources.AreDisksErased {
			return refuseMissingReplica(created, ", and the backup covers only the attempts up to timestamp=%d; bring back one of its disks or, if that is impossible, add --%s",
				coverage.CoveredStart, ErasureFlag)
		}
	}
	return nil
}
